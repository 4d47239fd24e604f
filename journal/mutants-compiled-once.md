# Mutants beside their tests, compiled once

**Problem.** The 609 mutants were text edits in central tables, each with a row in a hand-written page. Of 146 recent commits that changed the engine or
consensus, 87 also edited the tables and 76 the page, so parallel changes conflicted. Each mutant also rebuilt the engine.

## The build

| option | result |
| --- | --- |
| One overlay and build for each mutant, as before | 6.9 CPU-seconds a mutant in a sample of 16, which extrapolates to 70 CPU-minutes for all |
| One overlay with a copy of each mutated function, selected by an environment variable | Chosen. On the source of 412e638 it caught 609 of 609 in 10 CPU-minutes, or 1.0 s each. |

The second figure is one run of 6 min 7 s on four cores of a loaded host. It includes the build, and a run of each test without its mutant.
A prototype took 0.3 CPU-seconds a mutant, but covered only the 471 mutants of five deterministic packages.

Three mutants edited text outside a function. A separate build for them would have kept both mechanisms. Instead, one now edits the three uses of its constant,
one uses a closure, and one adds its method with `declare`.

One build has a new failure: a mutant that does not compile stops all. Each copy therefore has a `//line` directive with its mutant's name. The tool reports the
mutants that the compiler names, and builds again without them.

## The declaration

| option | result |
| --- | --- |
| Go tables in each test package | Not built. The tool would have to compile every test package to list mutants, and anchors need escaping. |
| Directives in the test's comment | Not built. It puts code and a long statement above 609 tests, and the conversion would conflict with every open change of a test. |
| A text file beside the test file | Chosen: 143 files. The check for stale mutants takes 0.3 s. |

An anchor names a package and a function, and ignores white space. It survives a move to another file, and equal text in another function.

## The generated pages

`docs/hazards.md` went from 109 KB to a generated index of 31 KB. The statements of hazards and defenses moved into the declarations. The column with the simulator's first
failing seed was dropped, because any change of the engine outdates it. The journal's index is generated from titles: it lost its grouping by subject, and grew
from 21 KB to 30 KB.
