// Package python tests the Python package, and its example of a training loop, against real daemons. HUB_PYTHON must name a
// Python with the packages in tests/models/environment.yml. The example trains a tiny model with random weights, or the hub's model that
// EXAMPLE_MODEL names, such as distilbert/distilgpt2.
package python
