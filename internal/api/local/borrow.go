package local

import (
	"context"
	"os"
	"sync"
)

// An addition may have more files than a process can open, so the node borrows each from the caller whenever it reads it. Those
// that it needs while one message is on its way go together in the next.

// maxBorrowed is how many descriptors one message asks for.
const maxBorrowed = 32

// loans are the files that an exchange is waiting for, in order. It is safe for concurrent use.
type loans struct {
	mu      sync.Mutex
	waiting []*loan
	asked   int // how many of them the caller has been asked for
}

type loan struct {
	index int
	file  chan *os.File // has no room, so that a file is never left in it
}

// borrow has the caller open one of the files of its addition. Calls may overlap. Ctx must be the exchange's.
func (x *exchange) borrow(ctx context.Context, index int, path string) (*os.File, error) {
	l := &loan{index, make(chan *os.File)}
	x.askFor(x.loans.add(l))
	select {
	case file := <-l.file:
		if err := checkReadable(file, path); err != nil {
			closeIfAny(file)
			return nil, err
		}
		return file, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (x *exchange) askFor(indexes []int) {
	if len(indexes) > 0 {
		x.tell(reply{Borrow: &indexes[0], Also: indexes[1:]})
	}
}

// takeLent gives the files that have come with a message to those who wait for them.
func (x *exchange) takeLent(ctx context.Context, files []*os.File) error {
	answered := x.loans.take(len(files))
	if len(answered) == 0 {
		closeAll(files)
		return errUnexpected
	}
	x.askFor(x.loans.add())
	for i, l := range answered {
		select {
		case l.file <- files[i]:
		case <-ctx.Done():
			closeIfAny(files[i])
		}
	}
	return nil
}

// add queues some loans, and returns the indexes to ask for now.
func (l *loans) add(more ...*loan) (indexes []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting = append(l.waiting, more...); l.asked > 0 {
		return nil
	}
	l.asked = min(len(l.waiting), maxBorrowed)
	for _, one := range l.waiting[:l.asked] {
		indexes = append(indexes, one.index)
	}
	return indexes
}

// take removes the first few loans, or none if fewer were asked for.
func (l *loans) take(count int) (answered []*loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if count <= l.asked {
		answered, l.waiting, l.asked = l.waiting[:count], l.waiting[count:], 0
	}
	return answered
}

// lend answers a request for some files of an addition.
func (c *call) lend(files []Addition, indexes []int) error {
	var opened []*os.File
	defer func() { closeAll(opened) }()
	for _, index := range indexes[:min(len(indexes), maxBorrowed)] {
		if index < 0 || index >= len(files) || files[index].Open == nil {
			return errUnexpected
		}
		file, err := files[index].Open()
		if err != nil {
			return err
		}
		opened = append(opened, file)
	}
	c.tell(request{Lent: true}, opened...)
	return nil
}
