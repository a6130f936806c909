package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestTheHoldsOfAnEarlierReleaseEndWhenTheyWouldHave(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/timed"), model("org/job"))
		n := c.Me().Running(commit).Serve()
		timed := kettle(n, 0, "path", "org/timed", "--hold", "1h").Stdout
		job := n.Start("kettle", "run", "--data", n.Data, "org/job", "--", "sh", "-c",
			`echo $KETTLE_PATH >next; mv next folder; for _ in $(seq 3000); do [ -e done ] && exit; sleep 0.1; done`)
		var folder string
		c.Await("the job runs", func() bool {
			text, err := os.ReadFile(filepath.Join(n.Home, "folder"))
			folder = strings.TrimSpace(string(text))
			return err == nil
		})
		n.Stop()
		n.Upgrade()

		kettle(n, 5, "rm", "org/job")
		kettle(n, 5, "rm", "org/timed")
		c.Holds(folder, "org/job")
		c.Holds(timed, "org/timed")
		c.Must(os.WriteFile(filepath.Join(n.Home, "done"), nil, 0o644))
		if r := job(); r.Code != 0 {
			t.Errorf("the job ended with %+v", r)
		}
		kettle(n, 0, "unhold", "org/timed")
		c.Await("both holds have ended", func() bool {
			left, err := os.ReadDir(filepath.Join(n.Data, "holds"))
			return err == nil && len(left) == 0
		})
	})
}
