package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/user"
	"strconv"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// checkServices checks the settings of what a daemon offers on its own machine: its log, its other ports, and who may do what.
func (s Settings) checkServices() error {
	_, level := s.Level()
	_, format := s.LogsJSON()
	_, origins := s.AllowedOrigins()
	_, publishers := s.PublisherIDs()
	return errors.Join(level, format, origins, publishers, checkPort("--metrics", s.Metrics), checkPort("--pprof", s.Pprof))
}

// Level reads --log-level.
func (s Settings) Level() (level slog.Level, _ error) {
	if err := level.UnmarshalText([]byte(s.LogLevel)); err != nil {
		return level, errcode.New(errcode.Invalid, "--log-level is debug, info, warn or error, not %q", s.LogLevel)
	}
	return level, nil
}

// LogsJSON reads --log-format.
func (s Settings) LogsJSON() (bool, error) {
	if s.LogFormat != "text" && s.LogFormat != "json" {
		return false, errcode.New(errcode.Invalid, "--log-format is text or json, not %q", s.LogFormat)
	}
	return s.LogFormat == "json", nil
}

// AllowedOrigins reads --allow-origin.
func (s Settings) AllowedOrigins() (source.Origins, error) {
	origins, err := source.ParseOrigins(s.Origins)
	if err != nil {
		err = fmt.Errorf("--allow-origin: %w", err)
	}
	return origins, err
}

// PublisherIDs reads --publisher.
func (s Settings) PublisherIDs() (uids []int, _ error) {
	for _, name := range s.Publishers {
		number := name
		if found, err := user.Lookup(name); err == nil {
			number = found.Uid
		}
		uid, err := strconv.Atoi(number)
		if err != nil || uid < 0 {
			return nil, errcode.New(errcode.Invalid,
				"--publisher: this machine's files have no user %q; give the number that `id -u` prints", name)
		}
		uids = append(uids, uid)
	}
	return uids, nil
}

func checkPort(flag, address string) error {
	if address == "" {
		return nil
	}
	if _, err := net.ResolveTCPAddr("tcp", address); err != nil {
		return fmt.Errorf("%s needs an IP:PORT: %w", flag, err)
	}
	return nil
}
