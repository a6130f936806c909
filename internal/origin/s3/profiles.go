package s3

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gopkg.in/ini.v1"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// profiles are the two files in which the aws command keeps its settings.
type profiles struct{ config, credentials *ini.File }

func loadProfiles() (p profiles, err error) {
	if p.config, err = loadFile("AWS_CONFIG_FILE", "config"); err == nil {
		p.credentials, err = loadFile("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	}
	return p, err
}

// loadFile reads the file that a variable names, or else the one of the given name in ~/.aws. A missing one is empty.
func loadFile(variable, name string) (*ini.File, error) {
	path := os.Getenv(variable)
	if home, err := os.UserHomeDir(); path == "" && err == nil {
		path = filepath.Join(home, ".aws", name)
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.New(errcode.Invalid,
			"cannot read the AWS settings: %v; set %s to a readable file", err, variable)
	}
	file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SpaceBeforeInlineComment: true}, text)
	if err != nil {
		// The parser's message quotes the line, which may hold a key.
		return nil, errcode.New(errcode.Invalid,
			"%s has a line that is neither [SECTION] nor NAME = VALUE; correct it", path)
	}
	return file, nil
}

// sections returns the sections that make up a profile. An earlier one overrides a later one.
func (p profiles) sections(profile string) []*ini.Section {
	found := slices.Concat(section(p.credentials, profile), section(p.config, "profile "+profile))
	if profile == "default" {
		found = append(found, section(p.config, profile)...)
	}
	return found
}

func section(file *ini.File, name string) []*ini.Section {
	found, _ := file.SectionsByName(name) // It fails if there is none.
	return found
}

// get returns one of a profile's settings, or nothing.
func (p profiles) get(profile, name string) string {
	for _, s := range p.sections(profile) {
		if s.HasKey(name) {
			return s.Key(name).Value()
		}
	}
	return ""
}

// endpoint returns the S3 endpoint that a profile sets, or nothing.
func (p profiles) endpoint(profile string) string {
	services := section(p.config, "services "+p.get(profile, "services"))
	return cmp.Or(nested(services, "s3", "endpoint_url"), p.get(profile, "endpoint_url"))
}

// nested returns a setting that is indented under "group =", or nothing.
func nested(sections []*ini.Section, group, name string) string {
	for _, s := range sections {
		for _, line := range s.Key(group).NestedValues() {
			if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == name {
				return strings.TrimSpace(value)
			}
		}
	}
	return ""
}
