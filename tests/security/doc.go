// Package security attacks real daemons, as a stranger on the network and as
// other users of the machine. docs/reference/security.md says what each test defends.
package security
