package cli

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestACountOfTagsOrVersionsIsDecimal(t *testing.T) {
	for flag, cmd := range map[string]*cobra.Command{"keep": newPublishCommand(), "newest": newKeepCommand()} {
		if err := cmd.Flags().Set(flag, "010"); err != nil || cmd.Flag(flag).Value.String() != "10" {
			t.Errorf("--%s 010 is %s: %v", flag, cmd.Flag(flag).Value, err)
		}
	}
}

func TestAFolderThatChangesAfterARestartDoesNotSayThatTheTagIsFree(t *testing.T) {
	changed := errcode.New(errcode.Changed, "it changed")
	for want, earlier := range map[int]plan.Plan{exitCorrupt: {}, exitUnavailable: {Generation: 2}} {
		if code := exitCode(afterRestart(changed, earlier, source.Target{})); code != want {
			t.Errorf("after the plan %+v it exits %d", earlier, code)
		}
	}
}
