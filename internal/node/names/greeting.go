package names

import "github.com/kettle-swarm/kettle/internal/wire"

// greetLeader has a node that has just started learn the namespaces from its leader, since thousands would swamp the coordinator.
// It reports whether that leaves the node nothing to tell.
func (s *Service) greetLeader() bool {
	leader := s.observed().Leader
	if !leader.IsValid() || s.informed() {
		return false
	}
	to := peer{addr: leader, site: s.cfg.Site}
	defer s.calls.hangUp(to)
	reply, err := s.ask(s.ctx, to, wire.NameRequest{Greeting: true}, callTimeout)
	if err != nil || reply.Report == nil || !reply.Report.Informed {
		return false
	}
	s.learnNamespaces(reply.Report.Namespaces)
	s.greet()
	return len(s.namespaces()) <= len(reply.Report.Namespaces)
}
