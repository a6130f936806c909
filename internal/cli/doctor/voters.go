package doctor

import "github.com/kettle-swarm/kettle/internal/wire/status"

// checkVoters names the machines that keep the site's published names.
func checkVoters(names status.Names) Finding {
	if len(names.Voters) == 0 {
		return find("voters", Warning, "%s, so publish and unpublish wait. If the site is new, run `kettle init` once", names)
	}
	if !names.Leader.IsValid() {
		return find("voters", Warning, "%s; they have no leader, so publish and unpublish wait. Start those that are off. "+
			"If their disks are lost for good, run `kettle recover`", names)
	}
	return find("voters", OK, "%s", names)
}
