// Package helping tests, on real processes, the members that fetch what they did not ask for: gateways to the hub,
// stand-ins for askers that upload badly, and sites that lend their origin links.
package helping
