package helping

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestDoctorDoesNotFailAMachineThatAGatewayServes(t *testing.T) {
	inside, _ := firewalled(cluster.New(t, 0, hub.Repo{Name: "org/model"}), 1)
	if said := inside[1].Start("kettle", "doctor", "--data", inside[1].Data)().Stdout; !strings.Contains(said, "warn  hub") {
		t.Error(said)
	}
}
