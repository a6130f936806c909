package config

import (
	"fmt"
	"net/netip"
	"strings"
)

// Networks is a flag value that collects IP networks. An address alone is a network of one.
type Networks []netip.Prefix

// Set implements pflag.Value. It adds each network of a list with commas.
func (n *Networks) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		if err := n.Append(item); err != nil {
			return err
		}
	}
	return nil
}

// Append implements pflag.SliceValue.
func (n *Networks) Append(text string) error {
	network, err := netip.ParsePrefix(text)
	if ip, notAddress := netip.ParseAddr(text); notAddress == nil {
		network, err = ip.Prefix(ip.BitLen())
	}
	if err != nil {
		return fmt.Errorf("want a network such as 10.42.0.0/16, or one IP address, not %q", text)
	}
	*n = append(*n, network)
	return nil
}

// Replace implements pflag.SliceValue.
func (n *Networks) Replace(texts []string) error {
	*n = nil
	for _, text := range texts {
		if err := n.Append(text); err != nil {
			return err
		}
	}
	return nil
}

// GetSlice implements pflag.SliceValue.
func (n *Networks) GetSlice() []string {
	texts := make([]string, len(*n))
	for i, network := range *n {
		texts[i] = network.String()
	}
	return texts
}

func (n *Networks) String() string { return strings.Join(n.GetSlice(), ",") }

// Type implements pflag.Value.
func (*Networks) Type() string { return "NETWORK" }
