//go:build race

package coding

// thinLink is lower here because the detector slows the coder, and a sender codes only if that is quicker than
// its link.
const thinLink = "1MiB"
