package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	spec "github.com/container-storage-interface/spec/lib/go/csi"

	"github.com/kettle-swarm/kettle/internal/origin/oci"
	"github.com/kettle-swarm/kettle/internal/source"
)

// kubeletPrefix starts the attributes that the kubelet adds to a pod's own.
const kubeletPrefix = "csi.storage.k8s.io/"

// volume is what a pod asks for.
type volume struct {
	choice
	token string
}

// choice is the files that a volume names, and how they are mounted.
type choice struct {
	address source.Address
	filter  source.Filter
	flags   uintptr
}

// These have codes of their own in the specification.
var (
	errNotFilesystem = errors.New("a model can be mounted only as a filesystem")
	// The container runtime could mount such a volume again as writable, and other pods have the same inodes.
	errWritable = errors.New("set readOnly: true in the volume's csi section")
)

// parseVolume reads a request. Its errors reach the pod's author, as events.
func parseVolume(r *spec.NodePublishVolumeRequest) (v volume, err error) {
	switch {
	case r.VolumeId == "" || !filepath.IsAbs(r.TargetPath):
		return v, errors.New("the volume's ID or its absolute target path is missing")
	case r.VolumeCapability.GetAccessType() == nil:
		return v, errors.New("the volume's capability is missing; a model is mounted as a filesystem")
	case r.VolumeCapability.GetMount() == nil:
		return v, errNotFilesystem
	case !r.Readonly:
		return v, errWritable
	}
	if v.flags, err = parseMountFlags(r.VolumeCapability.GetMount().MountFlags); err != nil {
		return v, err
	}
	for name, value := range r.VolumeContext {
		switch {
		case name == "include":
			if v.filter.Include = patterns(value); len(v.filter.Include) == 0 {
				return v, errors.New("the volume attribute include has no pattern; give one, or leave it out to get every file")
			}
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
	v.token, err = tokenFor(v.address.Target, r.Secrets)
	return v, err
}

// tokenFor returns a volume's token. It comes only from the pod's Secret, and is never the driver's own.
func tokenFor(target source.Target, secrets map[string]string) (string, error) {
	switch kind := target.Origin(); {
	case kind == source.RegistryOrigin:
		token, ok := oci.TokenFrom(context.Background(), []byte(secrets[".dockerconfigjson"]), target.Repo)
		if len(secrets) > 0 && !ok {
			return "", errors.New("the volume's Secret has no login for this registry under .dockerconfigjson; " +
				"make it with `kubectl create secret docker-registry`")
		}
		return token, nil
	case kind.HasAccessRules() && !kind.TakesHubToken():
		return "", errors.New("a volume cannot name S3; use a presigned URL, or `kettle add` the files and give their identifier")
	}
	// A Secret that was made from a file often ends in a newline.
	token := strings.TrimSpace(cmp.Or(secrets["token"], secrets["HF_TOKEN"]))
	if len(secrets) > 0 && token == "" {
		return "", errors.New("the volume's Secret has no key named token or HF_TOKEN")
	}
	return token, nil
}

// patternSyntax matches up to a comma or a line break. It passes over a set in brackets, as [source.Filter] reads one, and a pair of braces.
var patternSyntax = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(\[(!.|[^!\n])[^]\n]*]|\{[^}\n]*}|[^,\n])+`) })

// patterns splits a list at line breaks, and at the commas between its patterns.
func patterns(list string) (found []string) {
	for _, pattern := range patternSyntax().FindAllString(list, -1) {
		if pattern = strings.TrimSpace(pattern); pattern != "" {
			found = append(found, pattern)
		}
	}
	return found
}
