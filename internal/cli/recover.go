package cli

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func newRecoverCommand() *cobra.Command {
	var timeout time.Duration
	var lost []string
	cmd := &cobra.Command{
		Use:   "recover --lost HOST...",
		Short: "Go on with names and orders, without disks that will never return",
		Long: `End the wait of a site that has lost too many of its voters on published names.
Start every machine that has survived, and then run this once, on any of them.
Name each voter whose disk is missing, as "kettle status" does: by its address,
with or without the port. A machine that runs again with an empty disk is named
too. The site is then founded again, with everything that the survivors know.

A tag or an order that only the lost disks had is forgotten. If those disks start
again with their data, they could bind a tag differently, so wipe them first. On
a site that has its quorum, this only takes absent voters off the register. Only
root and the daemon's own user may run this.
` + exitHelp,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(lost) == 0 {
				return errcode.New(errcode.Invalid, "name the lost disks with --lost HOST...; `kettle status` says which are missing")
			}
			return runRecover(cmd, timeout, append(lost, args...))
		},
	}
	cmd.Flags().StringSliceVar(&lost, "lost", nil, "the machines whose disks will never return, as `HOST` or HOST:PORT")
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "stop waiting for the site after this long, or 0 for never")
	config.AddClientFlags(cmd.Flags())
	return cmd
}

func runRecover(cmd *cobra.Command, timeout time.Duration, hosts []string) error {
	var lost []wire.Addr
	for _, host := range hosts {
		addrs, err := resolveLost(cmd.Context(), host)
		if err != nil {
			return errcode.New(errcode.Invalid, "--lost %q is no machine's address (%w); give it as `kettle status` does", host, err)
		}
		lost = append(lost, addrs...)
	}
	founded, err := callDaemon(cmd, timeout, func(ctx context.Context, node local.Client, waiting func(string)) (bool, error) {
		return node.Recover(ctx, lost, waiting)
	})
	switch {
	case err != nil:
	case founded:
		cmd.PrintErrln("The site is founded again, and goes on without the lost disks. Never start those with their data.")
	default:
		cmd.PrintErrln("The voters have their quorum, so nothing needed to be recovered.")
	}
	return err
}

// resolveLost returns the addresses of HOST or HOST:PORT. Their port is 0 if none is given.
func resolveLost(ctx context.Context, text string) (addrs []wire.Addr, _ error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		host, portText = text, "0"
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}
