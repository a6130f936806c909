package coding

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestNoKindOfPrivateFileIsTheBaseOfAStrangersDelta(t *testing.T) {
	for _, kind := range []string{
		"a private repository", "a gated repository", "a registry", "an object store", "a presigned URL", "a private addition", "a public repository",
	} {
		t.Run(kind, func(t *testing.T) {
			s := start(t, hub.Repo{Name: "org/gated", Files: filesOf(first), Access: hub.Gated, Tokens: []string{token}},
				hub.Repo{Name: "org/private", Files: filesOf(first), Access: hub.Private, Tokens: []string{token}},
				hub.Repo{Name: "org/public", Files: filesOf(first)}, hub.Repo{Name: "snoop/guess", Files: filesOf(step)})
			hosts := map[string]string{}
			for _, n := range []*cluster.Node{s.far, s.near} {
				owner := s.Me().With("HF_TOKEN="+token, "KETTLE_DATA="+n.Data)
				for _, f := range filesOf(first) {
					s.Hub.PutBare(hub.BareFile{Path: f.Path, Size: f.Size, Data: f.Data})
					content, _ := io.ReadAll(io.NewSectionReader(f.Data, 0, f.Size))
					s.Must(os.WriteFile(filepath.Join(owner.Home, "added"), content, 0o600))
					if hosts[f.Path] == "" {
						hosts[f.Path] = web.SecretServer(t, token, f.Path, content)
					}
					host := hosts[f.Path]
					login := fmt.Appendf(nil, `{"auths": {%q: {"username": "me", "password": %q}}}`, host, token)
					s.Must(os.WriteFile(filepath.Join(owner.Home, "config.json"), login, 0o600))
					owner.With("DOCKER_CONFIG="+owner.Home, "AWS_ENDPOINT_URL=http://"+host, "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=here",
						"AWS_ACCESS_KEY_ID="+token, "AWS_SECRET_ACCESS_KEY=key").Run(0, "kettle", map[string][]string{
						"a private repository": {"pull", "org/private"},
						"a registry":           {"pull", "oci://" + host + "/lab/model:main"},
						"an object store":      {"pull", "s3://bucket/" + f.Path},
						"a gated repository":   {"pull", "org/gated"},
						"a public repository":  {"pull", "org/public"},
						"a presigned URL":      {"pull", s.Hub.BareURL(cluster.Site, f.Path) + "?X-Amz-Credential=me&X-Amz-Signature=right"},
						"a private addition":   {"add", "--private", "added"},
					}[kind]...)
				}
			}
			if ratio := s.pull("snoop/guess"); ratio < 0.65 != (kind == "a public repository") {
				t.Errorf("the guess crossed at %.3f of its size, and would at 0.67 with no base", ratio)
			}
		})
	}
}
