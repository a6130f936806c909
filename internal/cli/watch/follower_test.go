package watch

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/orders"
)

// name is a Source on a simulated clock. Each tag is a letter, and x has a conflict.
type name struct {
	skip bool
	// A download takes so long, and so long passes between two lists.
	takes, step time.Duration
	// lost has the tags that never arrive, and flaky those that are corrupt the first time.
	lost, flaky string
	// busy has the reader take the first line, and the others only after the last list.
	busy bool
	// retires is set if the tags that end only make way for later ones.
	retires bool

	mu      sync.Mutex
	news    orders.News
	changed chan struct{}
	said    string
	holds   int
}

// newsOf reads a list of tags, in which a capital is unpublished. With a question mark, the voters have not answered.
func newsOf(digest int, list string) orders.News {
	news := orders.News{Digest: uint64(digest), Conflicts: []string{"x"}, Behind: strings.HasSuffix(list, "?")}
	for _, letter := range strings.TrimSuffix(list, "?") {
		step := registry.Step{Tag: string(unicode.ToLower(letter)), Sequence: uint64(unicode.ToLower(letter))}
		if unicode.IsLower(letter) {
			news.Tags = append(news.Tags, step)
		} else {
			news.Unpublished = append(news.Unpublished, step)
		}
	}
	return news
}

func (n *name) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// follow returns what is printed for successive lists.
func (n *name) follow(t *testing.T, lists ...string) (printed string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		lines, free := make(chan Line), make(chan struct{})
		n.news, n.changed = newsOf(1, lists[0]), make(chan struct{})
		var running sync.WaitGroup
		running.Go(func() { FollowTags(ctx, n, newsOf(1, lists[0]), n.skip, lines); close(lines) })
		running.Go(func() {
			for line := range lines {
				if printed += line.Tag; n.busy {
					<-free
				}
			}
		})
		for i, list := range lists[1:] {
			time.Sleep(max(n.step, time.Second))
			synctest.Wait()
			n.locked(func() {
				close(n.changed)
				n.news, n.changed = newsOf(i+2, list), make(chan struct{})
			})
		}
		time.Sleep(time.Minute)
		close(free)
		time.Sleep(time.Minute)
		cancel()
		running.Wait()
		if n.holds != len(printed) {
			t.Errorf("%d folders are held for the lines %q", n.holds, printed)
		}
	})
	return printed
}

func (n *name) Await(ctx context.Context, seen uint64, from *registry.Step) (news orders.News, _ bool) {
	for ctx.Err() == nil {
		var changed chan struct{}
		if n.locked(func() { news, changed = n.news, n.changed }); news.Digest != seen {
			for i := 0; n.retires && i < len(news.Unpublished); i++ {
				news.Retired = append(news.Retired, news.Unpublished[i].Tag)
			}
			news.Unpublished = slices.DeleteFunc(slices.Clone(news.Unpublished), func(s registry.Step) bool { return from == nil || from.After(s) })
			if from != nil && news.Behind && news.Live("c") && !news.Live("b") { // Only a watcher with a place is spared a gap.
				news.Tags = news.Tags[:1]
			}
			return news, true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return orders.News{}, false
}

func (n *name) Prepare(tag string) Download {
	lost, flaky := strings.Contains(n.lost, tag), strings.Contains(n.flaky, tag)
	n.flaky = strings.ReplaceAll(n.flaky, tag, "")
	return Download{Stuck: func() bool { return lost }, Run: func(ctx context.Context) (Line, error) {
		arrived := time.After(n.takes)
		if flaky || tag == "x" {
			return Line{}, errcode.New(errcode.Corrupt, "it is bad")
		} else if lost {
			arrived = nil
		}
		select {
		case <-arrived:
			n.locked(func() { n.holds++ })
			return Line{Tag: "another with the same content", Hold: n}, nil
		case <-ctx.Done():
			return Line{}, ctx.Err()
		}
	}}
}

func (n *name) Close() error {
	n.locked(func() { n.holds-- })
	return nil
}

func (n *name) Note(text string) { n.said += text }

func (*name) Complain(error) {}

func TestWhichTagsAreWatched(t *testing.T) {
	for claim, c := range map[string]struct {
		*name
		lists, want string
	}{
		"it starts at the latest":                   {&name{}, "abc abcd", "cd"},
		"it misses none of a new name":              {&name{}, " abc", "abc"},
		"an empty disk makes no name new":           {&name{}, "? abc", "c"},
		"it may skip to the latest":                 {&name{skip: true}, "a abc", "ac"},
		"it goes on after its tag is retired":       {&name{}, "a ABcd", "acd"},
		"it follows an unpublish back":              {&name{}, "ab aB ab", "bab"},
		"it follows two unpublishes back":           {&name{}, "abc abC aBC", "cba"},
		"it ignores an old tag's return":            {&name{}, "b ab", "b"},
		"it passes over a conflict":                 {&name{}, "a ax axy", "ay"},
		"it does not start before a conflict":       {&name{}, "ax axy", "y"},
		"an old table does not take it back":        {&name{}, "ab a? a aB?", "b"},
		"an old table does not cost it its place":   {&name{}, "ab a? ? abcde", "bcde"},
		"an old table does not undo an unpublish":   {&name{}, "ab aB ab?", "ba"},
		"it goes on without the voters":             {&name{}, "a ab?", "ab"},
		"it passes no gap from its first download":  {&name{takes: 1500 * time.Millisecond}, "a ac?", "a"},
		"it tries a corrupt tag again":              {&name{flaky: "b"}, "a abc", "abc"},
		"it waits for a tag that is out of reach":   {&name{lost: "b"}, "a ab abc", "a"},
		"it skips a tag that is out of reach":       {&name{lost: "b", skip: true}, "a ab abc", "ac"},
		"it need not start with a lost tag":         {&name{lost: "a"}, "a ab", "b"},
		"a slow reader gets no unpublished tag":     {&name{busy: true}, "a ab abc aBc", "ac"},
		"a slow reader that skips gets the latest":  {&name{busy: true, skip: true}, "a ab abc abcd", "ad"},
		"losing one tag leaves out no other":        {&name{takes: 6 * time.Second, step: 10 * time.Second}, "a abcdef abCdef", "abdef"},
		"it finishes a tag before it skips to more": {&name{takes: 6 * time.Second, skip: true}, "a ab abc", "ac"},
	} {
		if got := c.follow(t, strings.Split(c.lists, " ")...); got != c.want {
			t.Errorf("%s: it prints %q, not %q", claim, got, c.want)
		}
	}
}

func TestATagThatIsLeftOutIsReportedOnce(t *testing.T) {
	n := &name{}
	n.follow(t, "ab", "abCDf", "abCDef", "abCDefg")
	if want := "Left out, since unpublished meanwhile: c, d.Left out, since a later tag has been printed: e."; n.said != want {
		t.Errorf("it says %q", n.said)
	}
}

func TestAWatcherThatIsSlowerThanRetirementGoesOnPrinting(t *testing.T) {
	const tags = "abcdefghijklmnopqrstuvw"
	for _, c := range []struct{ keep, takes int }{{3, 6}, {2, 6}, {6, 15}, {10, 9}} {
		var lists []string
		for i := range len(tags) {
			retired := max(i+1-c.keep, 0)
			lists = append(lists, strings.ToUpper(tags[:retired])+tags[retired:i+1])
		}
		n := &name{takes: time.Duration(c.takes)*time.Second + time.Millisecond, step: 4 * time.Second}
		possible := (len(tags) - c.keep) * 4 / c.takes
		if during := strings.TrimRight(n.follow(t, lists...), tags[len(tags)-c.keep:]); 2*len(during) < possible {
			t.Errorf("with %+v, it prints only %q while tags are being retired", c, during)
		}
	}
}

func TestADownloadOutlastsTheRetirementOfItsTagButNoWithdrawal(t *testing.T) {
	for _, skip := range []bool{false, true} {
		for retires, want := range map[bool]string{true: "aceg", false: "g"} {
			n := &name{skip: skip, retires: retires, takes: 9 * time.Second, step: 4 * time.Second}
			if got := n.follow(t, "a", "Ab", "ABc", "ABCd", "ABCDe", "ABCDEf", "ABCDEFg"); got != want {
				t.Errorf("with skip %t and retirement %t, it prints %q, not %q", skip, retires, got, want)
			}
		}
	}
}

func (n *name) Withdraw(string) bool { return false }
