// Package loop times a training loop on real daemons in two sites: from the start of `kettle publish` until the last worker
// has a folder with the step. Every worker's bytes are then compared with the trainer's.
//
//	go test ./tests/loop -bench . -benchtime 10x -kettle $PWD/bin/kettle -mib 256
//
// With -steps it publishes the folders that train.py has saved, and so shows what real training leaves of a delta.
//
// tensors.py times the whole way from a trainer's memory to a worker's, beside files and a gloo broadcast.
//
//	PATH=$PWD/bin:$PATH PYTHONPATH=python python tests/loop/tensors.py memory 2 /dev/shm
package loop
