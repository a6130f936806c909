//go:build linux

package registry

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"
)

func TestAFileThatItsPublisherClosedToOthersStaysClosed(t *testing.T) {
	g := start(t)
	g.allow("lab/model", anyone)
	want := files{"closed.bin": random(2 * mib), "closed.json": random(100), "open.bin": random(2 * mib)}
	modes := map[string]fs.FileMode{"closed.bin": 0o600, "closed.json": 0o640, "open.bin": 0o644}
	g.push("lab/model:blobs", want)
	m := spec.Manifest{MediaType: spec.MediaTypeImageManifest, Config: spec.DescriptorEmptyJSON}
	m.SchemaVersion = 2
	for path, blob := range want {
		layer := content.NewDescriptorFromBytes("application/vnd.cncf.model.weight.v1.raw", blob)
		layer.Annotations = map[string]string{"org.cncf.model.filepath": path, "org.cncf.model.file.metadata+json": fmt.Sprintf(`{"mode":%d}`, modes[path])}
		m.Layers = append(m.Layers, layer)
	}
	text, err := json.Marshal(m)
	g.Must(err)
	root := g.as("root")
	g.Must(os.WriteFile(filepath.Join(root.Home, "manifest.json"), text, 0o644))
	g.oras(root, "manifest", "push", g.host+"/lab/model:v1", "manifest.json")

	nodes := g.Serve(2)
	for _, n := range nodes { // One of them gets the listing from the other.
		folder := filepath.Join(n.Home, "model")
		for range 2 { // The second pull finds the files in place.
			n.Run(0, "kettle", "pull", "--data", n.Data, g.name("lab/model:v1"), "--to", folder)
			g.holds(folder, want)
			for path, mode := range modes {
				info, err := os.Stat(filepath.Join(folder, path))
				if g.Must(err); info.Mode()&^mode != 0 || info.Mode()&0o004 != mode&0o004 {
					t.Errorf("%s was published as %v, and arrives as %v", path, mode, info.Mode())
				}
			}
		}
	}
}
