package job

import (
	"fmt"
	"os"
	"strings"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
)

const streamVariable = "KETTLE_STREAM"

// StreamVariables returns the variables that name a job's streamed targets, numbered as KETTLE_PATH is. The holds are those of the
// arguments. The variables of a job around this one are emptied, since its numbers no longer match.
func StreamVariables(holds []pull.Held, arguments []string, streams bool) (variables []string) {
	for _, inherited := range os.Environ() {
		if name, _, _ := strings.Cut(inherited, "="); name == streamVariable || strings.HasPrefix(name, streamVariable+"_") {
			variables = append(variables, name+"=")
		}
	}
	if !streams {
		return variables
	}
	for i, held := range holds {
		target := arguments[i]
		if held.Target.Origin().HasRevisions() { // It has any --revision.
			target = held.Target.String()
		}
		if i == 0 {
			variables = append(variables, streamVariable+"="+target)
		}
		variables = append(variables, fmt.Sprintf("%s_%d=%s", streamVariable, i+1, target))
	}
	return variables
}
