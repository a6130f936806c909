package registry

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

var best = source.Target{Repo: "Team/Policy", Revision: "best"}

func withTags(tags ...string) *Table {
	table := &Table{}
	for i, tag := range tags {
		for range 2 { // The second confirms it.
			_, _ = publish(table, tag, byte(i+1))
		}
	}
	return table
}

func moveTo(t *Table, tag string, id uint64) []byte {
	return Change{Move: new(t.Replacing(Move{Name: name, Alias: best.Revision, Tag: tag, ID: id}))}.Encode()
}

func TestAnAliasMeansItsLastMoveOrShowsAConflict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type made struct {
			tag  string
			seen []int // the moves that its site had
		}
		sites := []*Table{withTags("a", "b", "c"), {}, {}}
		exchange(sites[0], sites[1])
		exchange(sites[0], sites[2])
		var history []made
		var sent [3][][]byte
		var known [3][]int
		site := func() int { return rapid.IntRange(0, 2).Draw(t, "site") }
		t.Repeat(map[string]func(*rapid.T){
			"move": func(t *rapid.T) {
				i, tag := site(), rapid.SampledFrom([]string{"a", "b", "c", ""}).Draw(t, "tag")
				command := moveTo(sites[i], tag, uint64(len(history)+1))
				if _, err := decide(sites[i], command, time.Time{}); err == nil {
					history = append(history, made{tag, slices.Clone(known[i])})
					sent[i], known[i] = append(sent[i], command), append(known[i], len(history)-1)
				} else if tag != "" {
					t.Fatal(err)
				}
			},
			"repeat": func(t *rapid.T) {
				if i := site(); len(sent[i]) > 0 {
					if _, err := decide(sites[i], rapid.SampledFrom(sent[i]).Draw(t, "command"), time.Time{}); err != nil {
						t.Fatal(err)
					}
				}
			},
			"merge": func(*rapid.T) {
				i, j := site(), site()
				exchange(sites[i], sites[j])
				both := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known[i], known[j]))))
				known[i], known[j] = both, slices.Clone(both)
			},
			"": func(t *rapid.T) {
				for i, table := range sites {
					last := map[string]bool{}
					for _, m := range known[i] {
						if !slices.ContainsFunc(known[i], func(later int) bool { return slices.Contains(history[later].seen, m) }) {
							last[history[m].tag] = true
						}
					}
					b, err := table.Resolve(best)
					switch {
					case len(last) > 1 && errcode.Is(err, errcode.Corrupt):
					case len(last) == 1 && err == nil && last[b.Tag]:
					case (len(last) == 0 || len(last) == 1 && last[""]) && errcode.Is(err, errcode.RevisionNotFound):
					default:
						t.Fatalf("the last moves were to %v, and the alias means %q: %v", last, b.Tag, err)
					}
					for _, tag := range []string{"a", "b", "c"} {
						if table.Spared(name, tag) != last[tag] {
							t.Fatalf("the last moves were to %v, and that is not what is spared", last)
						}
					}
				}
			},
		})
	})
}

func TestAMoveThatWasDelayedUndoesNoLaterOne(t *testing.T) {
	table := withTags("a", "b")
	delayed := moveTo(table, "a", 1)
	_, _ = decide(table, moveTo(table, "b", 2), time.Time{})
	_, refusal := decide(table, delayed, time.Time{})
	if b, err := table.Resolve(best); refusal == nil || b.Tag != "b" {
		t.Errorf("the alias means %q (%v), and the delayed move got %v", b.Tag, err, refusal)
	}
}

func TestOfARetirementAndAnAliasTheFirstWins(t *testing.T) {
	for _, aliasFirst := range []bool{true, false} {
		table := withTags("a", "b")
		_, tombstones := table.End(table.Publishes(name, "a"))
		retire, move := Change{Commit: tombstones, Retires: true}.Encode(), moveTo(table, "a", 1)
		if !aliasFirst {
			_, _ = decide(table, retire, time.Time{})
		}
		_, refusal := decide(table, move, time.Time{})
		_, _ = decide(table, retire, time.Time{})
		if live := len(table.Live(name)) == 2; live != aliasFirst || (refusal == nil) != aliasFirst {
			t.Errorf("with the alias first (%t), the move got %v, and the tags are %v", aliasFirst, refusal, table.Live(name))
		}
	}
}

func TestATagAndAnAliasNeverShareANameUnnoticed(t *testing.T) {
	aliased, tagged := withTags("a"), withTags("a", best.Revision)
	_, _ = decide(aliased, moveTo(aliased, "a", 1), time.Time{})
	if _, err := publish(aliased, best.Revision, 9); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("publishing under an alias got %v", err)
	}
	if _, err := decide(tagged, moveTo(tagged, "a", 2), time.Time{}); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("making a tag an alias got %v", err)
	}
	exchange(aliased, tagged)
	if _, err := tagged.Resolve(best); !errcode.Is(err, errcode.Corrupt) {
		t.Errorf("after the merge, a lookup got %v", err)
	}
	_, _ = decide(tagged, moveTo(tagged, "", 3), time.Time{})
	if b, err := tagged.Resolve(best); err != nil || b.Tag != best.Revision {
		t.Errorf("after the removal, it means %q: %v", b.Tag, err)
	}
}
