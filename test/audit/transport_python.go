package audit

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
)

//go:embed python_driver.py
var pythonDriver string

// unconfirmedCloseExitCode is the EX_TEMPFAIL of pythonDriver.
const unconfirmedCloseExitCode = 75

// pythonTransport calls the cluster through the Python client in a child process, one call at a time.
type pythonTransport struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func openPythonTransport(interpreter string, addresses []string, collection string) (transport, error) {
	command := exec.Command(interpreter, append([]string{"-c", pythonDriver, collection}, addresses...)...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &pythonTransport{command, input, bufio.NewReader(output)}, command.Start()
}

func (t *pythonTransport) Close() error {
	err := errors.Join(t.input.Close(), t.command.Wait())
	if t.command.ProcessState.ExitCode() == unconfirmedCloseExitCode {
		return errUnconfirmedClose
	}
	return err
}

// sendRequest is limited by the Python client's default timeout.
func (t *pythonTransport) sendRequest(_ context.Context, request *Request) Response {
	if err := json.NewEncoder(t.input).Encode(map[string]any{"operation": request.Operation, "body": buildJSONBody(request)}); err != nil {
		return newProtocolFailure("write to the Python process: %v", err)
	}
	line, err := t.output.ReadBytes('\n')
	if err != nil {
		return newProtocolFailure("read from the Python process: %v", err)
	}
	return parseJSONResponse(line)
}
