package topology

import (
	"fmt"
	"strings"
)

// Problem is one error in a topology file.
type Problem struct {
	// Location is a path into the document, such as overlaps[3].strips[0].
	Location string `json:"location"`
	Message  string `json:"message"`
}

// ValidationError lists every problem found in a file.
type ValidationError struct {
	Problems []Problem
	// knownProperties is the rest of the file if its only parse errors are unknown properties and nulls.
	knownProperties *File
}

// Error returns one line for each problem.
func (e *ValidationError) Error() string {
	var text strings.Builder
	if len(e.Problems) > 1 {
		fmt.Fprintf(&text, "%d errors:", len(e.Problems))
	}
	for _, problem := range e.Problems {
		if len(e.Problems) > 1 {
			text.WriteString("\n  ")
		}
		fmt.Fprintf(&text, "%s: %s", problem.Location, problem.Message)
	}
	return text.String()
}

// entry identifies an element of a top-level list. It is formatted only when it has a problem.
type entry struct {
	kind  string
	index int
	name  string
}

// problemList collects problems, so that one run reports all of them.
type problemList []Problem

// add records a problem at the path property below subject.
func (p *problemList) add(subject entry, property, format string, arguments ...any) {
	problem := Problem{Location: strings.TrimPrefix(property, "."), Message: fmt.Sprintf(format, arguments...)}
	if subject.kind != "" {
		problem.Location = fmt.Sprintf("%ss[%d]%s", subject.kind, subject.index, property)
		problem.Message = fmt.Sprintf("%s %.*q: %s", subject.kind, MaxNameBytes, subject.name, problem.Message)
	}
	*p = append(*p, problem)
}

func (p problemList) asError() error {
	if len(p) == 0 {
		return nil
	}
	return &ValidationError{Problems: p}
}
