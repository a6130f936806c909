// Package streams tests kettle.open with real daemons. HUB_PYTHON must name the interpreter of the environment in
// tests/models/environment.yml. STREAM_KILLS sets how often one test kills the daemon.
//
// speed.py is the benchmark.
package streams
