package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/cli/build"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/doctor"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
)

func newDoctorCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine's key, ports, seeds, hub, disk and version",
		Long: `Check the daemon, the fleet key, the ports, the seeds, every known member, other
sites, the hub and the disk, and compare versions and the settings that a site
should share. Say what to do about each fault.

It takes the settings of "kettle serve". Given no --listen, it uses those that a
daemon last ran with in the data folder, and also checks the file for the next
start. Exit 1 if a check fails; warnings exit 0.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runDoctor(cmd, asJSON) },
	}
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	config.AddDaemonFlags(cmd.Flags())
	return cmd
}

func runDoctor(cmd *cobra.Command, asJSON bool) error {
	settings, err := config.Load(cmd.Flags())
	if err != nil {
		return err
	}
	findings := doctor.Examine(cmd.Context(), settings, build.Version())
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(findings)
	} else {
		_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeFindings(findings)))
	}
	if failed := slices.DeleteFunc(findings, func(f doctor.Finding) bool { return f.Grade != doctor.Failed }); len(failed) > 0 {
		return fmt.Errorf("%s failed", count(len(failed), "check", "checks"))
	}
	return err
}

func describeFindings(findings []doctor.Finding) string {
	width := 0
	for _, f := range findings {
		width = max(width, len(f.Check))
	}
	var b strings.Builder
	for _, f := range findings {
		head := fmt.Sprintf("%-4s  %-*s  ", f.Grade, width, f.Check)
		fmt.Fprintln(&b, head+strings.ReplaceAll(f.Message, "\n", "\n"+strings.Repeat(" ", len(head))))
	}
	return b.String()
}
