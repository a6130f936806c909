package wire

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// This file is how operators describe machines, and choose among them.

// MaxLabels bounds the labels of a machine, the terms of a selector, and the values of a term.
const MaxLabels = 32

const maxWord = 63

// Labels is a machine's labels, each spelled KEY=VALUE. A key may have several values.
type Labels []string

// Check reports the first label that is misspelt.
func (s Labels) Check() error {
	if len(s) > MaxLabels {
		return errcode.New(errcode.Invalid, "a machine can have %d labels, not %d", MaxLabels, len(s))
	}
	for _, label := range s {
		if key, value, _ := strings.Cut(label, "="); !isWord(key) || !isWord(value) {
			return errcode.New(errcode.Invalid,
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
	if len(s) > MaxLabels {
		return errcode.New(errcode.Invalid, "a selector can have %d terms, not %d", MaxLabels, len(s))
	}
	for _, text := range s {
		t := parseLabelTerm(text)
		if !isWord(t.key) || !upTo(MaxLabels, t.values, isWord) {
			return errcode.New(errcode.Invalid,
				"select machines by KEY=VALUE, KEY=A|B, KEY!=VALUE, KEY or !KEY, not %q", text)
		}
	}
	return nil
}

// Match reports whether the selector chooses a machine.
func (s Selector) Match(labels Labels) bool {
	for _, text := range s {
		if t := parseLabelTerm(text); slices.ContainsFunc(labels, t.names) == t.negated {
			return false
		}
	}
	return true
}

// Canonical returns terms that are equal for all spellings of these.
func (s Selector) Canonical() (plain Selector) {
	for _, text := range s {
		if key, values, compares := strings.Cut(text, "="); compares {
			text = key + "=" + strings.Join(slices.Compact(slices.Sorted(strings.SplitSeq(values, "|"))), "|")
		}
		plain = append(plain, text)
	}
	return slices.Compact(slices.Sorted(slices.Values(plain)))
}

type labelTerm struct {
	key     string
	values  []string // nil stands for any
	negated bool
}

func parseLabelTerm(text string) (t labelTerm) {
	key, values, compares := strings.Cut(text, "=")
	if compares {
		t.key, t.negated = strings.CutSuffix(key, "!")
		t.values = strings.Split(values, "|")
	} else {
		t.key, t.negated = strings.CutPrefix(key, "!")
	}
	return t
}

func (t labelTerm) names(label string) bool {
	key, value, _ := strings.Cut(label, "=")
	return key == t.key && (t.values == nil || slices.Contains(t.values, value))
}

func isWord(text string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-/"
	return text != "" && len(text) <= maxWord && strings.Trim(text, alphabet) == ""
}
