// Package label is how operators describe machines, and choose among them.
package label

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/problem"
)

// Max bounds the labels of a machine, the terms of a selector, and the values of a term.
const Max = 32

const maxWord = 63

// Set is a machine's labels, each spelled KEY=VALUE. A key may have several values.
type Set []string

// Check reports the first label that is misspelt.
func (s Set) Check() error {
	if len(s) > Max {
		return problem.New(problem.Invalid, "a machine can have %d labels, not %d", Max, len(s))
	}
	for _, label := range s {
		if key, value, _ := strings.Cut(label, "="); !isWord(key) || !isWord(value) {
			return problem.New(problem.Invalid,
				"a label is KEY=VALUE, each of up to %d letters, digits and ._-/, not %q", maxWord, label)
		}
	}
	return nil
}

// Selector chooses the machines that meet all of its terms:
//
//	gpu            has the key
//	!gpu           does not have it
//	gpu=h100|b200  has one of the values
//	gpu!=a100      has none of the values, or not the key
//
// The empty selector chooses every machine.
type Selector []string

// Check reports the first term that is misspelt.
func (s Selector) Check() error {
	if len(s) > Max {
		return problem.New(problem.Invalid, "a selector can have %d terms, not %d", Max, len(s))
	}
	for _, text := range s {
		t := parse(text)
		if !isWord(t.key) || len(t.values) > Max || slices.ContainsFunc(t.values, func(v string) bool { return !isWord(v) }) {
			return problem.New(problem.Invalid, "select machines by KEY=VALUE, KEY=A|B, KEY!=VALUE, KEY or !KEY, not %q", text)
		}
	}
	return nil
}

// Match reports whether the selector chooses a machine.
func (s Selector) Match(labels Set) bool {
	for _, text := range s {
		if t := parse(text); slices.ContainsFunc(labels, t.names) == t.negated {
			return false
		}
	}
	return true
}

type term struct {
	key     string
	values  []string // nil stands for any
	negated bool
}

func parse(text string) (t term) {
	key, values, compares := strings.Cut(text, "=")
	if compares {
		t.key, t.negated = strings.CutSuffix(key, "!")
		t.values = strings.Split(values, "|")
	} else {
		t.key, t.negated = strings.CutPrefix(key, "!")
	}
	return t
}

func (t term) names(label string) bool {
	key, value, _ := strings.Cut(label, "=")
	return key == t.key && (t.values == nil || slices.Contains(t.values, value))
}

func isWord(text string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-/"
	return text != "" && len(text) <= maxWord && strings.Trim(text, alphabet) == ""
}
