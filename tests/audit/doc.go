// Package audit holds Kettle to its promises from outside. It uses only the
// documented command line, the default settings and a hub of its own, and imports
// nothing from the rest of the module, so a mistake shared by the product and the
// lab cannot hide. Every node listens on 127.0.0.1.
//
// The tests wait out real silences, so they run only with -tags audit: see `make audit`.
package audit
