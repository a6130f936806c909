package csi

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"

	"github.com/kettle-swarm/kettle/internal/source"
)

// kubeletPrefix starts the attributes that the kubelet adds to a pod's own.
const kubeletPrefix = "csi.storage.k8s.io/"

// volume is what a pod asks for.
type volume struct {
	address source.Address
	filter  source.Filter
	token   string
}

// parseVolume reads a request. Its errors reach the pod's author, as events.
func parseVolume(r *spec.NodePublishVolumeRequest) (v volume, err error) {
	switch {
	case r.VolumeId == "" || !filepath.IsAbs(r.TargetPath):
		return v, errors.New("the volume's ID or its absolute target path is missing")
	case r.VolumeCapability.GetMount() == nil:
		return v, errors.New("a model can be mounted only as a filesystem")
	case !r.Readonly:
		// The container runtime could otherwise mount it again as writable, and other pods have the same inodes.
		return v, errors.New("set readOnly: true in the volume's csi section")
	}
	for name, value := range r.VolumeContext {
		switch {
		case name == "include":
			v.filter.Include = patterns(value)
		case name == "exclude":
			v.filter.Exclude = patterns(value)
		case name != "model" && !strings.HasPrefix(name, kubeletPrefix):
			return v, fmt.Errorf("unknown volume attribute %q; there are model, include and exclude", name)
		}
	}
	if r.VolumeContext["model"] == "" {
		return v, errors.New("the volume attribute model is missing; give [datasets/]ORG/NAME[@REV]")
	}
	v.address, err = source.ParseAddress(r.VolumeContext["model"])
	if err != nil {
		return v, err
	}
	if kind := v.address.Origin(); kind.HasAccessRules() && !kind.TakesHubToken() { // A pod must not get the driver's own login.
		return v, errors.New("a volume cannot name S3 or a registry; use a presigned URL, or `kettle add` the files and give their identifier")
	}
	// A Secret that was made from a file often ends in a newline.
	v.token = strings.TrimSpace(cmp.Or(r.Secrets["token"], r.Secrets["HF_TOKEN"]))
	if len(r.Secrets) > 0 && v.token == "" {
		return v, errors.New("the volume's Secret has no key named token or HF_TOKEN")
	}
	return v, nil
}

// patterns splits a list at commas and line breaks.
func patterns(list string) (found []string) {
	for pattern := range strings.SplitSeq(strings.ReplaceAll(list, "\n", ","), ",") {
		if pattern = strings.TrimSpace(pattern); pattern != "" {
			found = append(found, pattern)
		}
	}
	return found
}
