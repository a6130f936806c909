#!/bin/sh
# Runs $PROGRAM with the usual limit on descriptors.
ulimit -n 1024 && exec "$PROGRAM" "$@"
