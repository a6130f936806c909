package csi

import (
	"slices"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
)

func volumeWith(attribute, value string) (volume, error) {
	return parseVolume(&spec.NodePublishVolumeRequest{
		VolumeId: "v", TargetPath: "/v", Readonly: true,
		VolumeCapability: &spec.VolumeCapability{AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{}}},
		VolumeContext:    map[string]string{"model": "org/model", attribute: value},
	})
}

func TestACommaInsideAPatternDoesNotSplitIt(t *testing.T) {
	for list, want := range map[string][]string{
		"":                    nil,
		"a, b,\nc":            {"a", "b", "c"},
		"a[1,2].bin,b[3,4]":   {"a[1,2].bin", "b[3,4]"},
		"[],]x,[!],]y,[{],z}": {"[],]x", "[!],]y", "[{]", "z}"},
		"{a,b}.txt,c":         {"{a,b}.txt", "c"},
		"a[,b{,c\nd],e}":      {"a[", "b{", "c", "d]", "e}"},
		"a[],b[!],c":          {"a[],b[!]", "c"},
		"a[],b":               {"a[]", "b"},
	} {
		if v, err := volumeWith("exclude", list); err != nil || !slices.Equal(v.filter.Exclude, want) {
			t.Errorf("%q gives %q, %v", list, v.filter.Exclude, err)
		}
	}
}

func TestAnIncludeWithoutAPatternIsRefused(t *testing.T) {
	for list, refused := range map[string]bool{"": true, ", \n,": true, "*": false} {
		if _, err := volumeWith("include", list); (err != nil) != refused {
			t.Errorf("%q gives %v", list, err)
		}
	}
}
