// Package manual checks README.md and the pages under docs/ against the product. Words after the language
// of a fenced block mark what to do with it, and docs/internals/testing.md lists them. The blocks of one page run in
// order, in one temporary directory, and keep their variables and working directory.
//
// The tests only start other processes, so a build with the race detector omits them.
package manual
