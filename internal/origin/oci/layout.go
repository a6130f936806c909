package oci

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	spec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Invariant: a file is one whole layer. The registry's digest is then the file's, so each piece can be verified and the
// file is shared with every other origin that lists it. A file inside an archive has no digest of its own.

// namesByType has the names of the layers that Ollama and Docker Model Runner tell apart only by their media types.
var namesByType = map[string]string{
	"application/vnd.ollama.image.model":            "model.gguf",
	"application/vnd.ollama.image.projector":        "mmproj.gguf",
	"application/vnd.ollama.image.adapter":          "adapter.gguf",
	"application/vnd.ollama.image.draft":            "draft.gguf",
	"application/vnd.ollama.image.template":         "template",
	"application/vnd.ollama.image.prompt":           "template",
	"application/vnd.ollama.image.system":           "system",
	"application/vnd.ollama.image.params":           "params",
	"application/vnd.ollama.image.messages":         "messages",
	"application/vnd.ollama.image.license":          "LICENSE",
	"application/vnd.docker.ai.gguf.v3":             "model.gguf",
	"application/vnd.docker.ai.safetensors":         "model.safetensors",
	"application/vnd.docker.ai.mmproj":              "mmproj.gguf",
	"application/vnd.docker.ai.chat.template.jinja": "chat_template.jinja",
	"application/vnd.docker.ai.license":             "LICENSE",
}

// archivingTypes begin the media types in which ".tar" means an archive. ORAS calls every plain file a tar layer.
var archivingTypes = []string{"application/vnd.cncf.model.", "application/vnd.cnai.model.", "application/vnd.docker.", "application/vnd.kitops."}

// layOut returns the files of a manifest, and the layers that cannot be offered as files.
func layOut(r httpclient.Request, m spec.Manifest) (files []source.Entry, unfit []source.Unfit, _ error) {
	layers := m.Layers
	if statedPath(m.Config) != "" { // `oras pull` writes it too.
		layers = append(layers, m.Config)
	}
	counts, totals, seen := map[string]int{}, map[string]int{}, map[source.Entry]bool{}
	for _, layer := range layers {
		if statedPath(layer) == "" {
			totals[namesByType[layer.MediaType]]++
		}
	}
	for _, layer := range layers {
		digest, usable := sha256Of(layer)
		file := source.Entry{Path: statedPath(layer), Key: source.Key{Kind: source.SHA256, Digest: digest, Size: layer.Size}}
		file.OwnerOnly = isClosedToOthers(layer)
		if name := namesByType[layer.MediaType]; file.Path == "" && name != "" {
			counts[name]++
			file.Path = numbered(name, counts[name], totals[name])
		}
		var rule string
		switch {
		case isArchive(layer), isImage(m) && strings.Contains(layer.MediaType, ".tar"):
			rule = "the layer is an archive, which Kettle does not unpack"
		case file.Path == "":
			rule = "the layer has no file name"
		case !usable:
			rule = "the layer's digest is no SHA-256"
		case !file.Key.Valid():
			rule = "the layer's size is impossible"
		case !seen[file]:
			files, seen[file] = append(files, file), true
		}
		if rule != "" {
			unfit = append(unfit, source.NewUnfit(cmp.Or(file.Path, strings.Replace(string(layer.Digest), ":", "-", 1)), rule))
		}
	}
	files, misnamed := source.Fit(files)
	switch unfit = append(unfit, misnamed...); {
	case len(files) > 0:
		return files, unfit, nil
	case len(unfit) > 0:
		return nil, nil, unusable(r, "%.100q: %s", unfit[0].Path, unfit[0].Rule)
	}
	return nil, nil, unusable(r, "it has no layers")
}

// titleOllamaLayers gives each of Ollama's layers its "name" as a title. The specification has no such field, so the manifest's text is read again.
func titleOllamaLayers(m *spec.Manifest, text []byte) {
	var named struct{ Layers []struct{ Name string } }
	if json.Unmarshal(text, &named) != nil || len(named.Layers) != len(m.Layers) {
		return
	}
	for i, layer := range m.Layers {
		if name := named.Layers[i].Name; name != "" && statedPath(layer) == "" && strings.HasPrefix(layer.MediaType, "application/vnd.ollama.") {
			m.Layers[i].Annotations = map[string]string{spec.AnnotationTitle: name}
		}
	}
}

func statedPath(layer spec.Descriptor) string {
	a := layer.Annotations
	return strings.TrimPrefix(cmp.Or(a["org.cncf.model.filepath"], a["org.cnai.model.filepath"], a[spec.AnnotationTitle]), "./")
}

// isClosedToOthers reports whether ModelPack's metadata gives a layer a mode by which its group, or everyone else, may not read it.
func isClosedToOthers(layer spec.Descriptor) bool {
	const readByAll = 0o044
	var metadata struct{ Mode uint32 } // Zero is that of a tool which has set none.
	text := cmp.Or(layer.Annotations["org.cncf.model.file.metadata+json"], layer.Annotations["org.cnai.model.file.metadata+json"])
	return json.Unmarshal([]byte(text), &metadata) == nil && metadata.Mode != 0 && metadata.Mode&readByAll != readByAll
}

// numbered returns a name for the nth layer of one kind: LICENSE, LICENSE-2 and so on.
func numbered(name string, n, total int) string {
	if strings.HasPrefix(name, "model.") && total > 1 { // These are shards, and loaders find them only by such names.
		return fmt.Sprintf("model-%05d-of-%05d%s", n, total, path.Ext(name))
	}
	if n == 1 {
		return name
	}
	return fmt.Sprintf("%s-%d%s", strings.TrimSuffix(name, path.Ext(name)), n, path.Ext(name))
}

// isArchive reports whether the publisher's own tool would unpack a layer.
func isArchive(layer spec.Descriptor) bool {
	archiving := slices.ContainsFunc(archivingTypes, func(prefix string) bool { return strings.HasPrefix(layer.MediaType, prefix) })
	return layer.Annotations["io.deis.oras.content.unpack"] == "true" || archiving && strings.Contains(layer.MediaType, ".tar")
}

// isImage reports whether a manifest is that of a container. An artifact may have the same type of config, to please an old
// registry, but then that is just "{}".
func isImage(m spec.Manifest) bool {
	kind := m.Config.MediaType
	return (kind == spec.MediaTypeImageConfig || kind == "application/vnd.docker.container.image.v1+json") && m.Config.Size > int64(len("{}\n"))
}

func sha256Of(d spec.Descriptor) (_ manifest.Hash, ok bool) {
	text, ok := strings.CutPrefix(string(d.Digest), "sha256:")
	digest, err := manifest.ParseHash(text)
	return digest, ok && err == nil
}

func unusable(r httpclient.Request, format string, args ...any) error {
	return r.Fail(errcode.Invalid, "it cannot be laid out as files (%s). Kettle reads artifacts with one file in each layer: "+
		"those of `oras push FILE...`, ModelPack's raw layers, and the models of Ollama and Docker Model Runner. "+
		"It does not read container images", fmt.Sprintf(format, args...))
}
