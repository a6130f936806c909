package pull

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strings"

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

// modelFile matches the names of the files that an engine's loader reads: the usual ones, and any with a number, as shards have.
var modelFile = regexp.MustCompile(`^(model|pytorch_model|consolidated|mtp)|[0-9]`)

// literal makes a pattern that matches only its own text.
var literal = strings.NewReplacer("[", "[[]", "*", "[*]", "?", "[?]")

// unheld returns the patterns of the weights that a job streams, or has no use for.
//
// Engines read some weights from the model's folder, and not through their loaders, and may silently go on without. So these stay:
// the modules that the modules.json of an embedding model leads to, and a head or an adapter that lies beside a model.
func unheld(files []source.Entry) (patterns []string) {
	has := map[string]bool{}
	for _, e := range files {
		has[e.Path] = true
	}
	isExtra := func(file string) bool {
		folder, name := path.Split(file)
		if above := path.Dir(path.Clean(folder)); folder != "" && has[path.Join(above, "modules.json")] {
			return name == "model.safetensors" || name == "pytorch_model.bin" && !has[folder+"model.safetensors"]
		}
		besideModel := has[folder+"model.safetensors"] || has[folder+"model.safetensors.index.json"]
		return besideModel && path.Ext(name) == ".safetensors" && !modelFile.MatchString(name)
	}
	all := append(slices.Clone(otherWeights), tensorFiles)
	weights := source.Filter{Include: all}.Choose(files)
	for _, e := range weights {
		if !isExtra(e.Path) {
			patterns = append(patterns, literal.Replace(e.Path))
		}
	}
	if len(patterns) == len(weights) { // Thousands of patterns are slow to match.
		return all
	}
	return patterns
}

// RunWithoutWeights is Run for a job that streams its tensors. If the release has nothing else, it holds nothing, and [Held] has
// only the target, the listing and the token.
func (p *Pull) RunWithoutWeights(ctx context.Context, node local.Client) (Result, error) {
	remote, err := p.resolve(ctx, node)
	if err != nil {
		return Result{}, err
	}
	remote.Close()
	chosen := p.request.Filter.Choose(remote.Listing.Files)
	if len(source.Filter{Include: []string{tensorFiles}}.Choose(chosen)) == 0 {
		return Result{}, errcode.New(errcode.Invalid, "%s has no safetensors file to stream, or --include and --exclude leave none; leave out "+
			"--stream, or hold it with a `kettle run` around this one", p.request.Target)
	}
	defer func(own []string) { p.request.Filter.Exclude = own }(p.request.Filter.Exclude) // This may be called again.
	p.request.Filter.Exclude = slices.Concat(p.request.Filter.Exclude, unheld(chosen))
	if len(p.request.Filter.Choose(remote.Listing.Files)) > 0 {
		return p.Run(ctx, node)
	}
	p.held = Held{Target: p.request.Target, Listing: remote.Listing, Token: p.request.Token, Path: p.request.Path}
	return Result{}, nil
}
