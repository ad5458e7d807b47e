// Command shiftkv is the server, the local cluster and the command-line client of shiftkv.
package main

import "github.com/jorvik-press/shiftkv/internal/cli/root"

func main() { root.Run() }
