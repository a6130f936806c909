package swarm

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("K"), ",") {
		k, v, ok := strings.Cut(kv, "=")
		if m[k], _ = strconv.ParseFloat(v, 64); !ok {
			m[k] = 1
		}
	}
	return m
}()

func K(name string, def float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return def
}

func (s *Swarm) dump() {
	at := K("dump", 0)
	for _, f := range s.order {
		if age := s.now.Sub(f.began).Seconds(); at == 0 || !f.gateway() || age < at || age > at+0.1 {
			continue
		}
		lack := f.held.Complement()
		for _, v := range f.views {
			if v.has != nil && !v.neighbour.outside && !v.exports {
				lack.InPlaceDifference(v.has)
			}
		}
		p, b := s.promised(f)
		fmt.Print(s.Rack, " ", s.Self, " f", f.place, " lack", lack, " cov", s.covered(f).Intersection(lack), " asked", f.asked.Intersection(lack), " prom", p, b)
		for _, v := range f.views {
			if n := v.neighbour; v.has != nil && n.outside {
				fmt.Printf(" [%.1s %d w%.1s r%d h%.1s]", fmt.Sprint(v.sealed), v.has.IntersectionCardinality(lack), fmt.Sprint(!n.waitingSince.IsZero()), len(n.requests), fmt.Sprint(s.healthy(n)))
			}
		}
		fmt.Println()
	}
}

