// Command veclog runs the nodes of a veclog cluster and is its command-line client.
package main

import (
	"os"

	"github.com/gunnarsen-visual/veclog/internal/cli"
)

func main() {
	os.Exit(cli.Execute())
}
