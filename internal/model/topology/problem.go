package topology

import (
	"fmt"
	"slices"
	"strings"
)

// Problem is one error in a topology file.
type Problem struct {
	// Location is a path into the document, such as overlaps[3].strips[0].
	Location string `json:"location"`
	Message  string `json:"message"`
}

// maxProblemCount bounds the memory and the text of an error. A generated file may repeat one mistake millions of times.
const maxProblemCount = 1000

// maxProblemTextBytes bounds a problem's location and message, which may quote a string of any length.
const maxProblemTextBytes = 2 << 10

// truncateText omits the middle of a text that exceeds maxProblemTextBytes. The end of a message says what is expected.
func truncateText(text string) string {
	if len(text) <= maxProblemTextBytes {
		return text
	}
	const keptBytes = maxProblemTextBytes/2 - 2
	return strings.ToValidUTF8(text[:keptBytes]+"..."+text[len(text)-keptBytes:], "")
}

// ValidationError lists the problems of a file. If there are more than maxProblemCount, the last entry says so.
type ValidationError struct {
	Problems []Problem
	// knownProperties is the rest of the file if its only parse errors are unknown properties and nulls.
	knownProperties *File
}

// Error returns one line for each problem.
func (e *ValidationError) Error() string {
	var text strings.Builder
	if len(e.Problems) > maxProblemCount {
		fmt.Fprintf(&text, "more than %d errors:", maxProblemCount)
	} else if len(e.Problems) > 1 {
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

// problemList collects problems, so that one run reports many of them.
type problemList struct {
	// listed holds the first maxProblemCount of count problems.
	listed []Problem
	count  int
}

func (p *problemList) appendProblem(problem Problem) {
	if p.count++; p.count <= maxProblemCount {
		p.listed = append(p.listed, Problem{Location: truncateText(problem.Location), Message: truncateText(problem.Message)})
	}
}

// isTruncated reports that a further problem would change nothing in asError.
func (p *problemList) isTruncated() bool { return p.count > maxProblemCount }

// add records a problem at the path property below subject.
func (p *problemList) add(subject entry, property, format string, arguments ...any) {
	if p.isTruncated() {
		p.count++
		return
	}
	// Many problems may quote one long string, so it is truncated before it is formatted.
	arguments = slices.Clone(arguments)
	for index, argument := range arguments {
		if text, isText := argument.(string); isText {
			arguments[index] = truncateText(text)
		}
	}
	problem := Problem{Location: strings.TrimPrefix(property, "."), Message: fmt.Sprintf(format, arguments...)}
	if subject.kind != "" {
		problem.Location = fmt.Sprintf("%ss[%d]%s", subject.kind, subject.index, property)
		problem.Message = fmt.Sprintf("%s %.*q: %s", subject.kind, MaxNameBytes, subject.name, problem.Message)
	}
	p.appendProblem(problem)
}

func (p *problemList) listProblems() []Problem {
	if p.isTruncated() {
		return append(p.listed, Problem{Location: "file", Message: fmt.Sprintf("only the first %d errors are listed", maxProblemCount)})
	}
	return p.listed
}

func (p *problemList) asError() error {
	if p.count == 0 {
		return nil
	}
	return &ValidationError{Problems: p.listProblems()}
}
