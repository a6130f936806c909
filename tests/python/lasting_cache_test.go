package python

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAJobLeavesNoOldCommitAsMainInACacheThatItsCodeNames(t *testing.T) {
	s := newSite(t, 2)
	me, cache := s.on(0), s.TempDir()
	old := filepath.Base(me.Run(0, "kettle", "pull", "org/model").Stdout)
	s.Inject(hub.Fault{Kind: hub.MoveBranch})
	me.Run(0, "kettle", "run", "org/model@"+old, "--", s.python, "-c",
		"import huggingface_hub, sys; huggingface_hub.hf_hub_download('org/model', 'model.safetensors', cache_dir=sys.argv[1])", cache)
	var bug error
	if ref, _ := os.ReadFile(filepath.Join(cache, "models--org--model", "refs", "main")); string(ref) == old {
		bug = errors.New("main means the job's commit")
	}
	knownissue.Expect(t, bug)
}
