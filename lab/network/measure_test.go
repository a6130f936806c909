package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	calibrationWindow  = 200 * time.Millisecond
	calibrationWindows = 6
)

// Calibrate measures the bytes a second that TCP carries from one node to another.
func Calibrate(n Network, from, to Host) (int64, error) {
	sender, receiver, err := dial(n, from, to)
	if err != nil {
		return 0, fmt.Errorf("calibrate a link: %w", err)
	}
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer sender.Close()
	defer receiver.Close()
	flooding.Go(func() {
		for block := make([]byte, 256<<10); ; {
			if _, err := sender.Write(block); err != nil {
				return
			}
		}
	})
	rates := make([]int64, calibrationWindows)
	for i := range rates {
		if rates[i], err = measure(receiver); err != nil {
			return 0, fmt.Errorf("calibrate a link: %w", err)
		}
	}
	// The first window holds the shaper's burst. Noise mostly slows the others,
	// so take the second best of them.
	rates = rates[1:]
	slices.Sort(rates)
	return rates[len(rates)-2], nil
}

// measure reads for one window and returns the rate.
func measure(conn net.Conn) (int64, error) {
	start, total, block := time.Now(), 0, make([]byte, 256<<10)
	if err := conn.SetReadDeadline(start.Add(10 * time.Second)); err != nil {
		return 0, err
	}
	for time.Since(start) < calibrationWindow {
		n, err := conn.Read(block)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return int64(float64(total) / time.Since(start).Seconds()), nil
}

// dial returns both ends of a new connection between two nodes.
func dial(n Network, from, to Host) (sender, receiver net.Conn, err error) {
	var listener net.Listener
	err = n.OnNode(to, func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(n.Addresses().Node(to), 0).String())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	err = n.OnNode(from, func() (err error) {
		sender, err = net.DialTimeout("tcp", listener.Addr().String(), 5*time.Second)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if receiver, err = listener.Accept(); err != nil {
		return nil, nil, errors.Join(err, sender.Close())
	}
	return sender, receiver, nil
}
