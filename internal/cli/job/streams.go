package job

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	streamVariable = "KETTLE_STREAM"
	// filterVariable has the job's --include and --exclude, which the Python package applies to the streamed targets.
	filterVariable = streamVariable + "_FILTER"
)

// StreamVariables returns the variables that name a job's streamed targets, numbered as KETTLE_PATH is. The holds are those of the
// arguments. The variables of a job around this one are emptied, since its numbers no longer match.
func StreamVariables(holds []pull.Held, arguments []string, filter source.Filter, streams bool) (variables []string) {
	for _, inherited := range os.Environ() {
		if name, _, _ := strings.Cut(inherited, "="); name == streamVariable || strings.HasPrefix(name, streamVariable+"_") {
			variables = append(variables, name+"=")
		}
	}
	if !streams {
		return variables
	}
	if len(filter.Include)+len(filter.Exclude) > 0 {
		patterns, _ := json.Marshal(map[string][]string{"include": filter.Include, "exclude": filter.Exclude}) // Text always can be.
		variables = append(variables, filterVariable+"="+string(patterns))
	}
	for i, held := range holds {
		target := arguments[i]
		if held.Target.Origin().HasRevisions() && held.Path == "" { // It has any --revision, which no address with a path takes.
			target = held.Target.String()
		}
		if i == 0 {
			variables = append(variables, streamVariable+"="+target)
		}
		variables = append(variables, fmt.Sprintf("%s_%d=%s", streamVariable, i+1, target))
	}
	return variables
}

// Streams reports whether this process is in a job under `kettle run --stream`.
func Streams() bool { return os.Getenv(streamVariable) != "" }
