// Package audit holds Kettle to its promises from outside. It uses only the
// documented command line, the default settings and a hub of its own, and imports
// nothing from the rest of the module, so a mistake shared by the product and the
// lab cannot hide. Every node listens on 127.0.0.1.
//
// The tests wait out real silences, about five minutes of them, so they run only with -tags audit: see `make audit`.
// They find what unit tests cannot; how much was not measured. Run them after a change to the core, and before a
// release. See journal/an-audit-that-nobody-ran.md.
package audit
