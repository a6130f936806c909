package pull

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
)

// RememberedNote tells the user that a remembered listing stands in for the origin's, which may be failing, or may have
// refused a release that is pinned.
func RememberedNote(target source.Target, commit string) string {
	if commit == "" {
		return "The origin is not answering. Using the version that was seen earlier; there may be a newer one."
	}
	who := "The origin"
	if target.Origin().TakesHubToken() {
		who = "The hub"
	}
	return who + " gives no listing now. Using commit " + commit + " from an earlier listing; there may be a newer one."
}

// doubtIn returns the note that says why a listing may be out of date, or nothing.
func doubtIn(resolved local.Resolved, plan Plan) string {
	if resolved.Remembered {
		return RememberedNote(plan.Target, plan.Commit)
	}
	if found := resolved.Listing.Published; found != nil && (len(found.Unanswered) > 0 || found.Caveat != "") {
		return PublishedNote(plan.Target, found)
	}
	return ""
}

const secretQueryNote = "The URL's query may be a secret, so the file is private, and cannot be pulled by its identifier. " +
	"An operator can open it to the fleet with `kettle publish`."

// NoDigestNote tells the user which files an object store has no SHA-256 for. It is empty if there are none.
func NoDigestNote(target source.Target, files []source.Entry) string {
	bare := withoutDigest(files)
	if !target.Origin().HasPrefixes() || len(bare) == 0 {
		return ""
	}
	which := bare[0]
	if len(bare) > 1 {
		which = fmt.Sprintf("%d of the %d files, such as %s", len(bare), len(files), bare[0])
	}
	return "The store has no SHA-256 for " + which + ". Such a file is checked only against its ETag, its size and any weaker checksum that the store has."
}

// withoutDigest returns the paths of the files whose source keys have no digest of their content.
func withoutDigest(files []source.Entry) (paths []string) {
	for _, e := range files {
		if !e.Key.HasDigest() && e.Key.Size > 0 {
			paths = append(paths, e.Path)
		}
	}
	return paths
}

// PublishedNote is said before a transfer. It says which tag a published name means for now, and which sites could not be
// asked. It is empty if there is nothing to say.
func PublishedNote(target source.Target, found *source.Publication) string {
	if found != nil && source.MeansLatest(target.Revision) {
		return withDoubts(found, "a later tag", "Starting on "+target.Repo+"@"+found.Tag+".")
	}
	if found.IsAlias() {
		return withDoubts(found, "a later move of the alias", target.String()+" is "+found.Tag+".")
	}
	return withDoubts(found, "a conflicting publish or an unpublish")
}

// LatestNote says which tag was delivered for a name that had none. It comes only after the transfer, which may have started
// over with another tag.
func LatestNote(target source.Target, found *source.Publication) string {
	if found == nil || !source.MeansLatest(target.Revision) {
		return ""
	}
	return withDoubts(found, "a later tag", "The latest tag of "+target.Repo+" is "+found.Tag+".")
}

// LaterTagNote says why a name may have a later tag than is known. It is empty if there is no doubt.
func LaterTagNote(unanswered []string, caveat string) string {
	return withDoubts(&source.Publication{Unanswered: unanswered, Caveat: caveat}, "a later tag")
}

func withDoubts(found *source.Publication, risk string, sentences ...string) string {
	if found == nil {
		return ""
	}
	if len(found.Unanswered) > 0 {
		sentences = append(sentences, NameSites(found.Unanswered)+" did not answer, and may know of "+risk+".")
	}
	if found.Caveat != "" {
		sentences = append(sentences, "Note that "+found.Caveat+".")
	}
	return strings.Join(sentences, " ")
}

// NameSites returns the start of a sentence about some sites.
func NameSites(sites []string) string {
	return english.PluralWord(len(sites), "Site", "") + " " + english.WordSeries(sites, "and")
}
