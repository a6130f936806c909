// Package ranges tests, on real processes, that the endpoint moves only the parts of a file that a client asks for.
package ranges
