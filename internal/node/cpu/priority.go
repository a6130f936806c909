package cpu

// This file makes the process give way to a machine's other work.

// niceness leaves the process about a tenth of a busy core. The lowest priority
// would starve it into looking dead to its site.
const niceness = 10
