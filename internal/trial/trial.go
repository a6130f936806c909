// Package trial chooses between designs that are being compared.
package trial

import (
	"os"
	"strconv"
)

func N(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}
