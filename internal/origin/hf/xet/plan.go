package xet

// minSaving is what a step must save to be worth the request that it adds.
const minSaving = 32 << 10

// Step is one part of a range of a file, and where to get it. If neither Term nor Base is set, it is to be fetched
// as a plain range.
type Step struct {
	Offset, Length int64
	// Term is set if the bytes are to be decoded from that term's download.
	Term *Term
	// Base is set if the bytes are to be copied from that file, at BaseOffset.
	Base       *Base
	BaseOffset int64
}

func (s Step) plain() bool { return s.Term == nil && s.Base == nil }

// Plan returns the steps that give length bytes from offset, from the terms that [Parse] returned for that range.
// It reads the parts of the bases that share chunks with the terms.
//
// The steps never download more than length bytes. A download has whole chunks, and not all content compresses,
// so a plain range is often the shorter.
func Plan(terms []Term, offset, length int64, bases []*Base) []Step {
	p := planner{from: offset, to: offset + length}
	for i := range terms {
		t := &terms[i]
		front, back := reuse(*t, bases)
		rest := Step{Offset: t.Offset + total(front), Length: t.Length - total(front) - total(back), Term: t}
		p.add(front...)
		p.add(rest)
		p.add(back...)
	}
	return p.steps
}

func total(steps []Step) (length int64) {
	for _, s := range steps {
		length += s.Length
	}
	return length
}

// planner collects the steps for a range.
type planner struct {
	from, to int64
	steps    []Step
}

// add cuts each step to the range, and makes it part of a plain range unless it saves enough.
func (p *planner) add(steps ...Step) {
	for _, s := range steps {
		from, to := max(s.Offset, p.from), min(s.Offset+s.Length, p.to)
		if from >= to {
			continue
		}
		s.BaseOffset += from - s.Offset
		s.Offset = from
		s.Length = to - from
		if t := s.Term; t != nil && (t.Download.URL == "" || s.Length-t.Download.Length < minSaving) {
			s.Term = nil
		}
		if n := len(p.steps); n > 0 && s.plain() && p.steps[n-1].plain() {
			p.steps[n-1].Length += s.Length
		} else {
			p.steps = append(p.steps, s)
		}
	}
}
