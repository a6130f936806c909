package csi

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// mountOptions are the options of mount(8) that a volume can have, with the Linux flag that each adds. Every volume is ro, nosuid and nodev.
var mountOptions = map[string]uintptr{
	"defaults": 0, "ro": 0, "nosuid": 0, "nodev": 0, "exec": 0, "relatime": 1 << 21,
	"noexec": 1 << 3, "noatime": 1 << 10, "nodiratime": 1 << 11,
}

// parseMountFlags refuses an option that the mount would not have.
func parseMountFlags(lists []string) (flags uintptr, _ error) {
	for _, list := range lists {
		for option := range strings.SplitSeq(list, ",") {
			flag, known := mountOptions[strings.TrimSpace(option)]
			if !known { // The specification forbids logging an option, since it may be a secret.
				return 0, fmt.Errorf("a volume can have only these mount options: %s", strings.Join(slices.Sorted(maps.Keys(mountOptions)), ", "))
			}
			flags |= flag
		}
	}
	return flags, nil
}
