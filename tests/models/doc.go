// Package models sends real models through a site of real daemons, and loads them with transformers. Its test skips unless
// these variables are set:
//
//	MODELS          the repositories, separated by spaces, such as openai-community/gpt2
//	MODELS_PYTHON   an interpreter with the packages of environment.yml
//	MODELS_HUB      the hub's URL; or a folder with the files in ORG/NAME, which the lab's hub then serves
//
// For example:
//
//	micromamba create -y -p /tmp/models -f tests/models/environment.yml
//	MODELS=openai-community/gpt2 MODELS_PYTHON=/tmp/models/bin/python MODELS_HUB=https://huggingface.co go test -v ./tests/models
package models
