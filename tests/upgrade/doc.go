// Package upgrade tests that what earlier releases have stored opens whole. It builds those from the repository's history.
package upgrade
