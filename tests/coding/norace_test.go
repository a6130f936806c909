//go:build !race

package coding

const thinLink = "8MiB"
