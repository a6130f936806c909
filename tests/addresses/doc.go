// Package addresses tests, on real processes, what a pull makes of URLs and how a node reaches their servers.
package addresses
