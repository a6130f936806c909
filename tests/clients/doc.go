// Package clients runs other people's programs, unchanged, against real daemons.
package clients
