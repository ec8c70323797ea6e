package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

// A relay that shares a process with a load generator waits in the same run queue. A burst of client work then delays the
// nodes' probes, and they fail over (journal/decisions/reconnection.md). In a process of its own, the relay reads one
// relayConfig after another as JSON, and answers each with the text of its error, or with an empty string.

// RunRelay is the program of Options.RelayCommand. It returns nil at the end of input.
func RunRelay(input io.Reader, output io.Writer) error {
	r, configs, answers := newRelay(), json.NewDecoder(input), json.NewEncoder(output)
	defer r.close()
	for {
		config := new(relayConfig)
		if err := configs.Decode(config); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the relay's configuration: %w", err)
		}
		answer := ""
		if err := r.configure(config); err != nil {
			answer = err.Error()
		}
		if err := answers.Encode(answer); err != nil {
			return err
		}
	}
}

// relayProcess controls a process that runs RunRelay.
type relayProcess struct {
	process *supervisor.Process
	input   io.WriteCloser
	answers *json.Decoder
}

func startRelayProcess(arguments []string) (*relayProcess, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	process, err := supervisor.StartProcess(command)
	if err != nil {
		return nil, fmt.Errorf("start the relay: %w", err)
	}
	return &relayProcess{process, input, json.NewDecoder(output)}, nil
}

func (p *relayProcess) configure(config *relayConfig) error {
	var answer string
	err := json.NewEncoder(p.input).Encode(config)
	if err == nil {
		err = p.answers.Decode(&answer)
	}
	if err != nil {
		return fmt.Errorf("configure the relay process: %w", err)
	}
	if answer != "" {
		return errors.New(answer)
	}
	return nil
}

func (p *relayProcess) close() {
	_ = p.input.Close()       // The process may have exited.
	_ = p.process.Terminate() // It has no state to save.
}
