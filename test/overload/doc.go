// Package overload tests flow control on simulated clusters with finite processors and links, under an open-loop load.
// All times and rates are simulated, so the results do not depend on the machine.
package overload
