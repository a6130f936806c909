package cpu

// This file makes the process give way to a machine's other work.

// niceness leaves each thread about a quarter of a busy core. With less, pulls on a busy machine crawl, and at the lowest
// priority the node would look dead to its site.
const niceness = 5
