// Command veclog runs the nodes of a veclog cluster and is its command-line client.
package main

import (
	"os"

	"github.com/gunnarsen-visual/veclog/internal/cli"
	// The import lowers the CPU time of the Go runtime's monitor thread.
	_ "github.com/gunnarsen-visual/veclog/internal/cluster/node/timerslack"
)

func main() {
	os.Exit(cli.Execute())
}
