// Package models sends models through a site of real daemons, and loads them with transformers, llama.cpp and the hub's
// client. A generated model needs only HUB_PYTHON, the interpreter of the environment in environment.yml. Real ones need:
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
