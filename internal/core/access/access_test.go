package access_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	second, minute, hour = time.Second, time.Minute, time.Hour
	day                  = 24 * hour
)

var (
	now = time.Unix(1e9, 0)

	scope, repository, other = source.OwnerOf("scope"), source.OwnerOf("repository"), source.OwnerOf("other")

	public  = access.Release{Repository: repository, Listed: ago(2 * hour)}
	private = access.Release{Private: true, Scope: scope, Repository: repository, Listed: ago(2 * hour)}
	pinned  = access.Release{Pinned: true}

	verdicts = map[access.Reason]access.Verdict{
		access.Unrestricted: access.Allow, access.Permitted: access.Allow, access.Excused: access.Allow, access.Pinned: access.Allow,
		access.Public: access.Allow, access.WithinGrace: access.Allow, access.SharedGrant: access.Allow,

		access.Expired: access.Wait, access.ExpiredPublic: access.Wait, access.NoGrant: access.Wait, access.PastGrace: access.Wait,
		access.Unconfirmed: access.Wait,

		access.Gone: access.Refuse, access.Closed: access.Refuse, access.TokenRefused: access.Refuse, access.Suspended: access.Refuse,
		access.Hidden: access.Refuse,
	}
)

func ago(age time.Duration) time.Time { return now.Add(-age) }

func yes(age time.Duration) *wire.Word { return &wire.Word{Age: age} }

func no(age time.Duration) *wire.Word { return &wire.Word{Refused: true, Age: age} }

func granted(age time.Duration) wire.Access {
	return wire.Access{Caller: yes(age), Grants: []wire.Grant{{Scope: scope, Age: age}}}
}

func suspended(of source.Owner, closed bool, age time.Duration) wire.Access {
	return wire.Access{Suspensions: []wire.Suspension{{Repository: of, Closed: closed, Age: age}}}
}

// heard joins one report from each of some nodes.
func heard(reports ...wire.Access) (h access.History) {
	for _, report := range reports {
		h.Add(report, now, now)
	}
	return h
}

func check(t *testing.T, name string, e access.Evidence, want access.Reason) access.Decision {
	t.Helper()
	got := access.Decide(e, now)
	if got.Reason != want || got.Verdict != verdicts[want] {
		t.Errorf("%s: verdict %d, because %s; want %d, because %s", name, got.Verdict, got.Reason, verdicts[want], want)
	}
	return got
}

func TestWhileTheOriginCanBeAskedOnlyAPermissionCounts(t *testing.T) {
	type E = access.Evidence
	for name, c := range map[string]struct {
		evidence E
		want     access.Reason
	}{
		"no evidence":                    {E{}, access.ExpiredPublic},
		"added files":                    {E{Release: access.Release{Unrestricted: true}}, access.Unrestricted},
		"a recent yes":                   {E{Release: private, Allowed: ago(44 * second)}, access.Permitted},
		"an old yes":                     {E{Release: private, Allowed: ago(45 * second)}, access.Expired},
		"a yes that is due for renewal":  {E{Release: private, Allowed: ago(30 * second), Within: access.RenewAfter}, access.Expired},
		"a grant is no permission":       {E{Release: private, History: heard(granted(second)), Grace: day}, access.Expired},
		"nor is a pin":                   {E{Release: pinned}, access.ExpiredPublic},
		"an old yes for public files":    {E{Release: public, Allowed: ago(hour)}, access.ExpiredPublic},
		"which the origin is slow about": {E{Release: public, Allowed: ago(hour), Unanswered: ago(29 * second)}, access.Excused},
		"and was, some time ago":         {E{Release: public, Unanswered: ago(30 * second)}, access.ExpiredPublic},
		"and has lately refused":         {E{Release: public, Unanswered: now, Refused: ago(44 * second)}, access.Expired},
		"private files have no excuse":   {E{Release: private, Unanswered: now}, access.Expired},
	} {
		check(t, name, c.evidence, c.want)
	}
}

func TestWhichRememberedListingStandsInDuringAnOutage(t *testing.T) {
	type reports = []wire.Access
	for name, c := range map[string]struct {
		release access.Release
		reports reports
		want    access.Reason
	}{
		"public":                           {public, nil, access.Public},
		"closed since":                     {public, reports{{Anyone: no(hour)}}, access.Closed},
		"closed, by a slower clock":        {public, reports{{Anyone: no(2*hour + 29*minute)}}, access.Closed},
		"closed before it was listed":      {public, reports{{Anyone: no(3 * hour), Revision: no(3 * hour)}}, access.Public},
		"closed, and opened again":         {public, reports{{Anyone: no(hour)}, {Anyone: yes(minute)}}, access.Public},
		"a node missed the closing":        {public, reports{{Anyone: yes(hour)}, {Anyone: no(minute)}}, access.Closed},
		"its revision is gone":             {public, reports{{Revision: no(hour)}}, access.Gone},
		"refused to this token":            {public, reports{{Named: no(hour)}}, access.TokenRefused},
		"and shown to everyone since":      {public, reports{{Named: no(hour), Anyone: yes(minute)}}, access.Public},
		"a token that's invalid elsewhere": {public, reports{{Caller: no(hour)}}, access.Public},
		"closed under another name":        {public, reports{suspended(repository, true, hour)}, access.Suspended},
		"but open under this one since":    {public, reports{suspended(repository, true, hour), {Anyone: yes(minute)}}, access.Public},
		"another repository was closed":    {public, reports{suspended(other, true, hour)}, access.Public},
		"a pin outlasts every refusal":     {pinned, reports{{Anyone: no(0), Caller: no(0), Named: no(0), Revision: no(0)}}, access.Pinned},

		"private, with no grant":         {private, reports{{Caller: yes(minute)}}, access.NoGrant},
		"with a grant for other files":   {private, reports{{Grants: []wire.Grant{{Scope: other}}}}, access.NoGrant},
		"with a grant":                   {private, reports{granted(day), {Anyone: no(hour)}}, access.WithinGrace},
		"with an old grant":              {private, reports{granted(day + second)}, access.PastGrace},
		"the latest grant counts":        {private, reports{granted(hour), granted(2 * day)}, access.WithinGrace},
		"its holder missed a refusal":    {private, reports{granted(hour), {Caller: no(minute)}}, access.TokenRefused},
		"a refusal was taken back":       {private, reports{{Caller: no(hour)}, granted(minute)}, access.WithinGrace},
		"its private revision is gone":   {private, reports{granted(hour), {Revision: no(minute)}}, access.Gone},
		"refused under another name":     {private, reports{granted(hour), suspended(repository, false, minute)}, access.Suspended},
		"refused below its prefix":       {private, reports{granted(hour), suspended(source.Owner{}, false, minute)}, access.Suspended},
		"and renewed since":              {private, reports{granted(minute), suspended(repository, false, hour)}, access.WithinGrace},
		"another repository was refused": {private, reports{granted(hour), suspended(other, false, minute)}, access.WithinGrace},
		"closing suspends no grant":      {private, reports{granted(hour), suspended(repository, true, minute)}, access.WithinGrace},
	} {
		history := heard(c.reports...)
		check(t, name, access.Evidence{Release: c.release, Origin: access.Down, History: history, Grace: day}, c.want)
		relayed := heard(history.Report(now))
		check(t, name+", as another site reports it", access.Evidence{Release: c.release, Origin: access.Down, History: relayed, Grace: day}, c.want)
	}
}

func TestShortOfAnOutageAGrantMustBeRecent(t *testing.T) {
	for name, c := range map[string]struct {
		origin     access.Origin
		age, grace time.Duration
		want       access.Reason
	}{
		"the origin answers others":  {access.AnswersOthers, 40 * second, day, access.SharedGrant},
		"which needs no grace":       {access.AnswersOthers, 40 * second, 0, access.SharedGrant},
		"and gives none":             {access.AnswersOthers, 41 * second, day, access.Unconfirmed},
		"nobody can tell":            {access.Unknown, 40 * second, day, access.SharedGrant},
		"which gives no grace":       {access.Unknown, 41 * second, day, access.Unconfirmed},
		"and no more than the grace": {access.Unknown, 2 * second, second, access.Unconfirmed},
		"as in an outage":            {access.Down, 2 * second, second, access.PastGrace},
	} {
		d := check(t, name, access.Evidence{Release: private, Origin: c.origin, History: heard(granted(c.age)), Grace: c.grace}, c.want)
		if d.Verdict == access.Allow && !d.Granted.Equal(ago(c.age)) {
			t.Errorf("%s: the permission is dated %v", name, d.Granted)
		}
	}
	check(t, "public, but hidden from others", access.Evidence{Release: public, Origin: access.AnswersOthers, Hidden: true}, access.Hidden)
}

func TestAYesIsDatedAsEarlyAsItCanBeAndARefusalAsLate(t *testing.T) {
	var h access.History
	h.Add(granted(minute), ago(2*second), now)
	h.Add(wire.Access{Caller: no(minute + second)}, ago(2*second), now)
	check(t, "within the time of one search", access.Evidence{Release: private, Origin: access.Down, History: h, Grace: day}, access.TokenRefused)
}

func TestWhatANodeLearnsFromAListing(t *testing.T) {
	type (
		L      = source.Listing
		lesson = access.Lesson
	)
	const repo = "org/model"
	weights, card := []source.Entry{{Path: "model.bin", Key: source.Key{Size: 1}}}, []source.Entry{{Path: "README.md", Key: source.Key{Size: 1}}}
	none, refused, closed := access.Prior{}, access.Prior{CallerRefused: true}, access.Prior{EveryoneRefused: true}
	for name, c := range map[string]struct {
		listing    L
		remembered bool
		prior      access.Prior
		want       lesson
	}{
		"public":                      {L{Repo: repo, Files: weights}, false, closed, lesson{Open: true}},
		"public, to a refused token":  {L{Repo: repo, Files: weights}, false, refused, lesson{Open: true, Admit: true}},
		"public, from memory":         {L{Repo: repo, Files: weights}, true, closed, lesson{}},
		"said to be public":           {L{Repo: repo, Files: weights, Unsure: true}, false, closed, lesson{}},
		"one file":                    {L{Repo: repo, Files: weights, Partial: true}, false, refused, lesson{}},
		"private":                     {L{Repo: repo, Files: weights, Private: true}, false, refused, lesson{Grant: true, Close: true}},
		"private, from memory":        {L{Repo: repo, Files: weights, Private: true}, true, none, lesson{Grant: true}},
		"perhaps private":             {L{Repo: repo, Files: weights, Private: true, Unsure: true}, false, none, lesson{Grant: true}},
		"a signed URL":                {L{URL: "https://host/file", Files: weights, Private: true}, false, none, lesson{Grant: true}},
		"weights that are not served": {L{Repo: repo, Files: weights, Private: true, Realm: source.UnprovenRealm("token")}, false, none, lesson{Reject: true, Close: true}},
		"a card, to a refused token":  {L{Repo: repo, Files: card, Private: true}, false, refused, lesson{Close: true}},
		"a card behind the gate":      {L{Repo: repo, Files: card, Private: true, Guarded: true}, false, refused, lesson{Grant: true, Admit: true, Close: true}},
	} {
		if got := access.Learn(c.listing, c.remembered, c.prior); got != c.want {
			t.Errorf("%s: learnt %+v, want %+v", name, got, c.want)
		}
	}
}

func TestHowMuchAnErrorTakesAway(t *testing.T) {
	for name, c := range map[string]struct {
		err     error
		token   string
		want    wire.Extent
		revokes bool
	}{
		"a local error":         {errors.New("no descriptors"), "token", 0, false},
		"an outage":             {&errcode.Error{Kind: errcode.Unavailable}, "token", 0, false},
		"no such revision":      {&errcode.Error{Kind: errcode.RevisionNotFound}, "token", wire.RevisionRefused, false},
		"no such repository":    {&errcode.Error{Kind: errcode.RepoNotFound}, "token", wire.RepoRefused, true},
		"a gate":                {&errcode.Error{Kind: errcode.Denied, Gated: true}, "token", wire.RepoRefused, true},
		"a denial":              {&errcode.Error{Kind: errcode.Denied}, "token", wire.TokenRefused, true},
		"a denial of no token":  {&errcode.Error{Kind: errcode.Denied, BadToken: true}, "", wire.RepoRefused, true},
		"a token it never gave": {&errcode.Error{Kind: errcode.Denied, BadToken: true}, "token", wire.TokenInvalid, true},
	} {
		if got := access.ExtentOf(c.err, c.token); got != c.want || access.Revokes(c.err, c.token) != c.revokes {
			t.Errorf("%s: the extent is %d", name, got)
		}
	}
}
