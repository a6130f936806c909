package membership

import "github.com/kettle-swarm/kettle/internal/wire"

// relays carry the sessions of members that can reach this node but not the
// coordinator. Each end of a session maps to the other.
type relays map[wire.Link]wire.Link

func (rs relays) join(a, b wire.Link) {
	rs[a] = b
	rs[b] = a
}

// forward passes a message on, and reports whether its link is a relayed one.
func (rs relays) forward(link wire.Link, m wire.Message) bool {
	other, relayed := rs[link]
	if _, again := m.(*wire.Relay); relayed && !again { // Relaying twice could turn one link into many.
		other.Send(m)
	}
	return relayed
}

func (rs relays) closed(link wire.Link) {
	if other, relayed := rs[link]; relayed {
		other.Close()
		delete(rs, link)
		delete(rs, other)
	}
}
