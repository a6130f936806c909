//go:build linux

package registry

import (
	"bufio"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestASiteTakesOneCopyOfAnArtifact(t *testing.T) {
	g, want := start(t), model(24*mib)
	digest := g.push("lab/model:v1", want)
	g.allow("lab/model", anyone)
	g.limit.SetLimit(16 * mib)
	nodes := g.Serve(5)
	var pulls []func(int, files) string
	for _, n := range nodes[:4] {
		pulls = append(pulls, g.pull(n.User, n, g.name("lab/model:v1"), "--json"))
	}
	for _, ends := range pulls {
		g.says(ends(0, want), `"commit":"`+digest)
	}
	g.costs(want.size())

	late, sent, requests := nodes[4], g.sent.Load(), g.requests.Load()
	g.pull(late.User, late, g.name("lab/model@sha256:"+digest))(0, want)
	const lookup = 4 // a challenge, a token, the manifest, and a HEAD of a layer
	if more := g.requests.Load() - requests; g.sent.Load() != sent || more > lookup {
		t.Errorf("a late machine cost %d bytes and %d requests", g.sent.Load()-sent, more)
	}
	g.pull(late.User, late, g.name("lab/model:v2"))(notFound, nil)

	folder := late.Run(0, "kettle", "path", "--data", late.Data, g.name("lab/model:v1")).Stdout
	g.holds(folder, want)
	id := late.Run(0, "kettle", "hash", folder).Stdout
	g.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.Header.Get("Authorization"), "hf_") {
			t.Error("the registry was sent the hub's token")
		}
		return false
	})
	g.pull(late.With("HF_TOKEN=hf_s3cret"), nodes[0], id)(0, want)

	g.inject(outage)
	g.Await("memory stands in", func() bool {
		return strings.Contains(g.pull(late.User, late, g.name("lab/model:v1"))(0, want), "no listing now")
	})
}

func TestLayersBecomeFilesAsTheirPublishersMeanThem(t *testing.T) {
	g := start(t)
	g.allow("lab/model", anyone)
	n := g.Serve(1)[0]
	a, b, c := random(mib), random(100), random(200)
	root := g.as("root")
	g.push("lab/model:blobs", files{"a": a, "b": b, "c": c})
	// push writes a manifest of the three blobs with some media types, and perhaps their paths under some annotation.
	push := func(tag string, types [3]string, key string, paths ...string) {
		m := spec.Manifest{MediaType: spec.MediaTypeImageManifest, Config: spec.DescriptorEmptyJSON}
		for i, blob := range [][]byte{a, b, c} {
			m.Layers = append(m.Layers, content.NewDescriptorFromBytes("application/vnd."+types[i], blob))
			if key != "" {
				m.Layers[i].Annotations = map[string]string{key: paths[i]}
			}
		}
		m.SchemaVersion = 2
		text, _ := json.Marshal(m)
		g.Must(os.WriteFile(root.Home+"/manifest.json", text, 0o644))
		g.oras(root, "manifest", "push", g.host+"/lab/model:"+tag, "manifest.json")
	}
	pull := func(tag string, flags ...string) func(int, files) string {
		return g.pull(n.User, n, g.name("lab/model:"+tag), flags...)
	}

	push("ollama", [3]string{"ollama.image.model", "ollama.image.license", "ollama.image.license"}, "")
	pull("ollama")(0, files{"model.gguf": a, "LICENSE": b, "LICENSE-2": c})

	raw := "cncf.model.weight.v1.raw"
	push("pack", [3]string{raw, raw, "cncf.model.doc.v1.tar+gzip"}, "org.cncf.model.filepath", "w/1.safetensors", "config.json", "README.md")
	g.says(pull("pack")(invalid, nil), "archive")
	pull("pack", "--exclude", "README.md")(0, files{"w/1.safetensors": a, "config.json": b})

	push("escape", [3]string{raw, raw, raw}, "org.cncf.model.filepath", "fine", "../outside", "/etc/outside")
	pull("escape")(invalid, nil)
	pull("escape", "--include", "fine")(0, files{"fine": a})

	layer := "oci.image.layer.v1.tar+gzip"
	push("image", [3]string{layer, layer, layer}, "")
	g.says(pull("image")(invalid, nil), "ModelPack")
	g.push("lab/model:folder", files{"folder/a": a}, "folder")
	g.says(pull("folder")(invalid, nil), "archive")

	gitCommit := strings.Repeat("ab", 20)
	g.oras(root, "manifest", "index", "create", g.host+"/lab/model:"+gitCommit, "ollama")
	pull(gitCommit, "--include", "*.gguf")(0, files{"model.gguf": a})
	g.oras(root, "manifest", "index", "create", g.host+"/lab/model:both", "ollama", "pack")
	g.says(pull("both")(invalid, nil), "name one by its digest")
}

func TestEveryCommandFollowsATag(t *testing.T) {
	g, first, second := start(t), model(2*mib), model(2*mib)
	versions := []string{g.push("lab/model:latest", first)}
	g.allow("lab/model", "daemon")
	for range 2 {
		g.as("daemon").Serve()
	}
	g.Settle()
	g.Found()
	n, other, name := g.Nodes[0], g.Nodes[1], g.name("lab/model")
	kettle := func(n *cluster.Node, code int, args ...string) string {
		return n.Run(code, "kettle", append([]string{args[0], "--data", n.Data}, args[1:]...)...).Stdout
	}
	g.Me().Run(0, "kettle", "prefetch", "--data", n.Data, "--all", "--expect", "2", name)
	g.costs(first.size())
	g.Me().Run(0, "kettle", "keep", "--data", n.Data, "--all", "--newest", "2", "--interval", "200ms", name)

	watch := n.Command("kettle", "watch", "--data", n.Data, "--interval", "200ms", name)
	output, err := watch.StdoutPipe()
	g.Must(err)
	g.Must(watch.Start())
	t.Cleanup(func() { _ = watch.Wait() })
	lines := bufio.NewScanner(output)
	next := func(want files) {
		lines.Scan()
		version, folder, _ := strings.Cut(strings.Join(strings.Fields(lines.Text()), " "), " ")
		if g.holds(folder, want); version != versions[len(versions)-1] {
			t.Errorf("watch printed %q", lines.Text())
		}
	}
	next(first)

	// A job keeps the version that it began with.
	script := `touch began; until [ -e moved ]; do sleep 0.05; done; "$0" pull --data "$1" "$2" --to again`
	job := n.Start("kettle", "run", "--data", n.Data, name, "--", "sh", "-c", script, n.Command("kettle").Path, n.Data, name)
	g.Await("the job has begun", func() bool { _, err := os.Stat(filepath.Join(n.Home, "began")); return err == nil })
	versions = append(versions, g.push("lab/model:latest", second))
	next(second)
	g.Must(os.WriteFile(filepath.Join(n.Home, "moved"), nil, 0o644))
	if r := job(); r.Code != 0 {
		t.Fatal(r.Stderr)
	}
	g.holds(filepath.Join(n.Home, "again"), first)

	g.Await("the order has brought the second version", func() bool { return strings.Contains(kettle(other, 0, "ls", "--json"), versions[1]) })
	g.pull(other.User, other, name)(0, second)
	g.costs(first.size() + second.size())
	kettle(n, 0, "unkeep", name+":latest")
}

func TestAPinOutlastsItsRepository(t *testing.T) {
	g, want := start(t), model(mib)
	g.push("lab/model:v1", want)
	g.push("lab/model:v2", model(mib))
	g.allow("lab/model", anyone)
	nodes, v1, v2 := g.Serve(2), g.name("lab/model:v1"), g.name("lab/model:v2")
	n := nodes[0]
	g.pull(n.User, n, v1)(0, want)
	n.Run(0, "kettle", "pull", "--data", n.Data, v2, "--to", "v2")
	n.Run(0, "kettle", "pin", "--data", n.Data, v1)
	g.allow("lab/model")
	g.comesTo(denied, n.User, nodes[1], v2)
	n.Run(0, "kettle", "rm", "--data", n.Data, v2)
	g.says(g.pull(n.User, nodes[1], v1)(0, want), "pinned")
}

// Ollama's registry states no digests, and finds a manifest only by its tag.
func TestARegistryThatKnowsOnlyTags(t *testing.T) {
	g, want := start(t), model(16*mib)
	g.push("lab/model:v1", want)
	g.allow("lab/model", anyone)
	g.inject(func(w http.ResponseWriter, r *http.Request) bool {
		refuses := strings.Contains(r.URL.Path, "/manifests/sha256:") || r.Method == http.MethodHead
		if refuses {
			http.NotFound(w, r)
		}
		return refuses
	})
	n := g.Serve(3)[1]
	g.limit.SetLimit(2 * mib)
	ends := g.pull(n.User, n, g.name("lab/model:v1"))
	g.Await("some has come", func() bool { return g.sent.Load() > 2*mib })
	n.Restart()
	g.limit.SetLimit(64 * mib)
	ends(0, want)
	g.Settle()
	n.Run(0, "kettle", "prefetch", "--data", n.Data, "--all", "--expect", "3", g.name("lab/model:v1"))
}

func TestAPullStartsOverIfItsVersionIsCollected(t *testing.T) {
	g, second := start(t), model(mib)
	first := model(32 * mib)
	old := g.push("lab/model:v1", first)
	g.allow("lab/model", "ann")
	n := g.Serve(1)[0]
	g.limit.SetLimit(mib)
	ends := g.pull(g.as("ann"), n, g.name("lab/model:v1"))
	g.Await("some has come", func() bool { return g.sent.Load() > mib })
	g.push("lab/model:v1", second)
	root := g.as("root")
	g.oras(root, "manifest", "delete", "--force", g.host+"/lab/model@sha256:"+old)
	g.oras(root, "blob", "delete", "--force", g.host+"/lab/model@"+digestOf(first["model.safetensors"]))
	g.limit.SetLimit(16 * mib)
	ends(0, second)
}
