package pull

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

const tensorFiles = "*.safetensors"

// otherWeights are the usual names of the same weights in other formats. A job that streams safetensors has no use for them.
var otherWeights = []string{
	"*pytorch_model*.bin", "*consolidated*.pth", "*tf_model*.h5", "*flax_model*.msgpack", "*rust_model.ot", "*.gguf", "*.onnx", "*.onnx_data",
	"*.tflite", "*.mlmodel", "*.mlpackage/*",
}

// RunWithoutWeights is Run for a job that streams its tensors. If the release has nothing else, it holds nothing, and [Held] has
// only the target, the listing and the token.
func (p *Pull) RunWithoutWeights(ctx context.Context, node local.Client) (Result, error) {
	remote, err := p.resolve(ctx, node)
	if err != nil {
		return Result{}, err
	}
	remote.Close()
	if len(source.Filter{Include: []string{tensorFiles}}.Choose(remote.Listing.Files)) == 0 {
		return Result{}, errcode.New(errcode.Invalid, "%s has no safetensors file to stream; leave out --stream, or hold it with a `kettle run` "+
			"around this one", p.request.Target)
	}
	p.request.Filter.Exclude = slices.Concat(p.request.Filter.Exclude, otherWeights, []string{tensorFiles}) // A repeat changes nothing.
	if len(p.request.Filter.Choose(remote.Listing.Files)) > 0 {
		return p.Run(ctx, node)
	}
	p.held = Held{Target: p.request.Target, Listing: remote.Listing, Token: p.request.Token}
	return Result{}, nil
}
