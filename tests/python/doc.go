// Package python tests the Python package, and its example of a training loop, against real daemons. HUB_PYTHON must name a
// Python with the packages in tests/models/environment.yml.
package python
