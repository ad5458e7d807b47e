# A failed export looked complete

KB23, reasoned in [import.md](import.md), and reproduced by an independent test of the bulk commands (`bulk/failed_export_looks_complete`).
`export | import -` stored 256 of 3,000 keys and exited with 0, because the output of a failed export ended after a whole line.

A failed export now ends with a line that is not JSON, which `import` refuses even with `--rejected`. A killed process cannot write it, so the export also withholds the
closing brace of its latest line. One that is killed before its first key leaves empty output. A final line for a success would cover that too, but would break every program that reads exports.

It costs one copy of each page. `TestImportRefusesOutputOfFailedExport` and `TestStreamIsMalformedUntilFinished` show it.
