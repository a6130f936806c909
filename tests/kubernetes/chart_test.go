package kubernetes

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc/codes"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

const chart = "../../deploy/helm/kettle"

// object has the fields of Kubernetes objects that these tests act on.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Selector map[string]any
		Ports    []struct {
			TargetPort string `yaml:"targetPort"`
		}
		Template struct {
			Metadata struct{ Labels map[string]string }
			Spec     struct {
				Priority string `yaml:"priorityClassName"`
				Affinity struct {
					Node struct {
						Required struct {
							Terms []struct {
								Needs []need `yaml:"matchExpressions"`
							} `yaml:"nodeSelectorTerms"`
						} `yaml:"requiredDuringSchedulingIgnoredDuringExecution"`
					} `yaml:"nodeAffinity"`
				}
				Containers []container
				Volumes    []struct {
					CSI struct {
						Driver     string
						ReadOnly   bool              `yaml:"readOnly"`
						Attributes map[string]string `yaml:"volumeAttributes"`
					}
				}
			}
		}
	}
}

// need is what a pod asks of one of its machine's labels.
type need struct {
	Key, Operator string
	Values        []string
}

func (n need) metBy(labels map[string]string) bool {
	value, exists := labels[n.Key]
	in := exists && slices.Contains(n.Values, value)
	return map[string]bool{"Exists": exists, "DoesNotExist": !exists, "In": in, "NotIn": !in}[n.Operator]
}

type container struct {
	Command []string
	Env     []struct{ Name, Value string }
	Ports   []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Readiness struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

func (c container) url(host, portName, path string) string {
	for _, port := range c.Ports {
		if port.Name == portName {
			return fmt.Sprintf("http://%s:%d%s", host, port.Number, path)
		}
	}
	return "no port is named " + portName
}

// parse returns objects by kind and name, such as Service/kettle.
func parse(t *testing.T, text []byte) map[string]object {
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var o object
		if err := decoder.Decode(&o); errors.Is(err, io.EOF) {
			return objects
		} else if err != nil {
			t.Fatal(err)
		}
		objects[o.Kind+"/"+o.Metadata.Name] = o
	}
}

func helm(t *testing.T, args ...string) ([]byte, error) {
	if _, err := exec.LookPath("helm"); err != nil {
		cluster.Missing(t, "helm; `make chart` builds it and runs this test")
	}
	return exec.Command("helm", args...).CombinedOutput()
}

// render lints the chart with some values, and returns its objects.
func render(t *testing.T, values ...string) map[string]object {
	t.Helper()
	flags := []string{chart, "--namespace", "infra", "--set", "site=" + cluster.Site}
	for _, value := range values {
		flags = append(flags, "--set", value)
	}
	if said, err := helm(t, append([]string{"lint", "--strict"}, flags...)...); err != nil {
		t.Fatalf("%s", said)
	}
	text, err := helm(t, append([]string{"template", "kettle"}, flags...)...)
	if err != nil {
		t.Fatalf("%s", text)
	}
	return parse(t, text)
}

// selected returns the names of the DaemonSets whose pods a Service leads to.
func selected(objects map[string]object, service string) (names []string) {
	s, exists := objects["Service/"+service]
	for _, o := range objects {
		matches := exists && o.Kind == "DaemonSet"
		for label, value := range s.Spec.Selector {
			matches = matches && o.Spec.Template.Metadata.Labels[label] == value
		}
		if matches {
			names = append(names, o.Metadata.Name)
		}
	}
	return slices.Sorted(slices.Values(names))
}

func TestTheChartsServicesLeadToTheRightPods(t *testing.T) {
	for values, want := range map[string]string{
		"ipv6=true":                                "[kettle-seed] [kettle-seed] [kettle-seed] 6",
		"seeds.nodeLabel=example.com/seed":         "[kettle-seed] [kettle-member kettle-seed] [kettle-member kettle-seed] 7",
		"endpoint.enabled=false,csi.enabled=false": "[kettle-seed] [kettle-seed] [] 3",
		"spot.nodeLabel=spot":                      "[kettle-seed] [kettle-seed kettle-spot] [kettle-seed kettle-spot] 7",
	} {
		objects := render(t, values)
		if got := fmt.Sprint(selected(objects, "kettle-seeds"), selected(objects, "kettle-nodes"), selected(objects, "kettle"), len(objects)); got != want {
			t.Errorf("with %s, the seeds, the nodes, the endpoints and the number of objects are %s", values, got)
		}
	}
	if said, err := helm(t, "template", chart); err == nil || !bytes.Contains(said, []byte("--set site=")) {
		t.Errorf("with no site: %s", said)
	}
}

func TestEveryMachineGetsOneDaemonAndOnlySpotOnesAreMarked(t *testing.T) {
	machines := []map[string]string{{}, {"seed": ""}, {"kind": "spot"}, {"kind": "other"}, {"seed": "", "kind": "spot"}}
	for values, want := range map[string]string{
		"seeds.nodeLabel=seed":                          "[member seed member member seed]",
		"spot.nodeLabel=kind":                           "[seed seed spot! spot! spot!]",
		"seeds.nodeLabel=seed,spot.nodeLabel=kind=spot": "[member seed spot! member spot!]",
	} {
		got := make([]string, len(machines))
		for _, o := range render(t, values, "csi.enabled=false") {
			pod := o.Spec.Template.Spec
			for i, labels := range machines {
				if o.Kind != "DaemonSet" || slices.ContainsFunc(pod.Affinity.Node.Required.Terms[0].Needs, func(n need) bool { return !n.metBy(labels) }) {
					continue
				}
				got[i] += strings.TrimPrefix(o.Metadata.Name, "kettle-")
				if slices.Contains(pod.Containers[0].Env, struct{ Name, Value string }{"KETTLE_SPOT", "true"}) {
					got[i] += "!"
				}
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("with %s, the machines get %s", values, got)
		}
	}
}

func TestTheChartKeepsSeedsFromStartingASiteAlone(t *testing.T) {
	for values, want := range map[string]string{
		"ipv6=false": "[2]", "seeds.nodeLabel=seed": "[4]", "settings.bootstrap-expect=1": "[1]",
	} {
		var got []string
		for _, variable := range render(t, values)["DaemonSet/kettle-seed"].Spec.Template.Spec.Containers[0].Env {
			if variable.Name == "KETTLE_BOOTSTRAP_EXPECT" {
				got = append(got, variable.Value)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("with %s, the daemon expects %s nodes", values, got)
		}
	}
}

func TestByDefaultAFullDiskEvictsFilesAndNotKettle(t *testing.T) {
	objects := render(t, "seeds.nodeLabel=seed")
	for _, name := range []string{"kettle-seed", "kettle-member", "kettle-csi"} {
		if got := objects["DaemonSet/"+name].Spec.Template.Spec.Priority; got != "system-node-critical" {
			t.Errorf("%s has the priority %q", name, got)
		}
	}
	var keepFree config.Space
	var err error
	for _, variable := range objects["DaemonSet/kettle-member"].Spec.Template.Spec.Containers[0].Env {
		if variable.Name == "KETTLE_KEEP_FREE" {
			err = keepFree.Set(variable.Value)
		}
	}
	const kubeletThreshold = 15
	if keepFree.Percent <= kubeletThreshold {
		t.Errorf("keep-free is %v; error: %v", keepFree, err)
	}
}

// startDaemon runs a DaemonSet's container as a process. It stands in for the pod's volumes and the cluster's DNS.
func startDaemon(c *cluster.Cluster, daemon container, ip, seed string) (data string) {
	u := c.User(daemonUID)
	data = filepath.Join(u.Home, "data")
	c.Must(os.WriteFile(filepath.Join(u.Home, "fleet.key"), []byte(c.Key.Text()), 0o644))
	place := strings.NewReplacer("$(HOST_IP)", ip, "/var/lib/kettle", data, "/run/secrets/kettle", u.Home,
		"kettle-seeds.infra.svc.cluster.local", seed, "kettle-nodes.infra.svc.cluster.local", seed)
	for _, variable := range daemon.Env {
		u = u.With(variable.Name + "=" + place.Replace(variable.Value))
	}
	var log strings.Builder
	process := u.Command(daemon.Command[0], daemon.Command[1:]...)
	process.Stderr = &log
	c.Must(process.Start())
	c.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		if c.Failed() {
			c.Log(&log)
		}
	})
	return data
}

func statusOf(url, host string) int {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return 0
	}
	request.Host = host
	response, err := web.Client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestTheChartsCommandsServeTheExamplesVolume(t *testing.T) {
	text, err := os.ReadFile("../../deploy/kubernetes/vllm.yaml")
	if err != nil {
		t.Fatal(err)
	}
	volume := parse(t, text)["Deployment/vllm"].Spec.Template.Spec.Volumes[0].CSI
	model := hub.Repo{Name: volume.Attributes["model"], Files: files, Access: hub.Gated, Tokens: []string{token}}
	c := cluster.New(t, 0, model, public)
	objects := render(t, "seeds.nodeLabel=seed", "settings.hub="+c.Hub.URL(cluster.Site), "settings.keep-free=1000000",
		"settings.bootstrap-expect=2", "settings.label={gpu=h100,rack=7}", "settings.remote.oslo={127.0.0.1:1,127.0.0.1:2}")

	subnet := fmt.Sprintf("127.%d.%d.", 64+rand.N(64), rand.N(256))
	member := objects["DaemonSet/kettle-member"].Spec.Template.Spec.Containers[0]
	startDaemon(c, objects["DaemonSet/kettle-seed"].Spec.Template.Spec.Containers[0], subnet+"1", subnet+"1")
	data := startDaemon(c, member, subnet+"2", subnet+"1")
	c.Await("the member is ready", func() bool {
		return statusOf(member.url(subnet+"2", member.Readiness.Get.Port, member.Readiness.Get.Path), "") == http.StatusOK
	})
	endpoint := member.url(subnet+"2", objects["Service/kettle"].Spec.Ports[0].TargetPort, "/api/models/"+public.Name)
	for host, want := range map[string]int{"kettle.infra": 200, "kettle.infra.svc.cluster.local": 200, "other.infra": 403} {
		if got := statusOf(endpoint, host); got != want {
			t.Errorf("as %s, the endpoint answers %d", host, got)
		}
	}

	k := prepareKubelet(c)
	place := strings.NewReplacer("/csi/csi.sock", k.socket, "/state", k.state, "/var/lib/kettle", data, "$(NODE_NAME)", "machine")
	for _, word := range objects["DaemonSet/kettle-csi"].Spec.Template.Spec.Containers[0].Command {
		k.args = append(k.args, place.Replace(word))
	}
	k.startDriver()
	plugin, err := spec.NewIdentityClient(k.conn).GetPluginInfo(t.Context(), &spec.GetPluginInfoRequest{})
	c.Must(err)
	node, err := spec.NewNodeClient(k.conn).NodeGetInfo(t.Context(), &spec.NodeGetInfoRequest{})
	c.Must(err)
	if _, declared := objects["CSIDriver/"+plugin.Name]; !declared || plugin.Name != volume.Driver || node.NodeId != "machine" {
		t.Errorf("the driver is %v on %v, and the example asks for %s", plugin, node, volume.Driver)
	}
	r := k.request("vllm", "")
	r.VolumeContext = volume.Attributes
	r.Readonly = volume.ReadOnly
	r.Secrets = map[string]string{"token": token}
	k.publish(r, codes.OK)
	if got := c.User(podUID).Run(0, "ls", "-A", r.TargetPath).Stdout; got != shard {
		t.Errorf("the volume has %q", got)
	}
}
