// Command mutate shows that the project's checks can fail. It plants the bugs of the catalog one at a
// time through go build -overlay, runs each check on each mutant, and prints a Markdown table.
//
//	go run ./tools/mutate [flags] [MUTATION...]
//
// It exits with status 1 if no check detects some mutation, if the scenario that a mutation names passes,
// or if a check fails on the unchanged code.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type settings struct {
	checkers                 []checker
	parallelCount, seedCount int
	verifySeed               uint64
	verifyDuration           time.Duration
	stopsAtFirstFinding      bool
	// checkerPath is the unchanged sheaf binary.
	checkerPath string
}

// row holds the findings of the checks on one mutant.
type row struct {
	workspace
	findings []string
	err      error
}

var control = mutation{name: "control", description: "No change"}

func main() {
	serveCacheIfRequested()
	var s settings
	checkNames := flag.String("checks", "simulator,scenarios,verify,package", "comma-separated `names` of the checks to run")
	flag.IntVar(&s.parallelCount, "parallel", 4, "number of mutants checked at a time, each on about two cores")
	flag.IntVar(&s.seedCount, "seed-count", 1500, "number of simulator seeds; a mutant stops after 20 failures")
	flag.Uint64Var(&s.verifySeed, "verify-seed", 1, "seed of sheaf verify")
	flag.DurationVar(&s.verifyDuration, "verify-duration", 30*time.Second, "duration of sheaf verify")
	flag.BoolVar(&s.stopsAtFirstFinding, "first", false, "skip a mutant's remaining checks once one has detected it")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runMutations(ctx, &s, strings.Split(*checkNames, ","), flag.Args())
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// selectByName returns the named items, or all of them if there is no name.
func selectByName[Item any](items []Item, getName func(Item) string, names []string) (selected []Item, err error) {
	if len(names) == 0 {
		return items, nil
	}
	var known []string
	for _, item := range items {
		if known = append(known, getName(item)); slices.Contains(names, getName(item)) {
			selected = append(selected, item)
		}
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(known, name) }); index >= 0 {
		return nil, fmt.Errorf("name is %q, expected one of %q", names[index], known)
	}
	return selected, nil
}

func runMutations(ctx context.Context, s *settings, checkNames, mutationNames []string) (err error) {
	if s.parallelCount < 1 || s.seedCount < 1 {
		return fmt.Errorf("-parallel is %d and -seed-count is %d, expected at least 1 each", s.parallelCount, s.seedCount)
	}
	if s.checkers, err = selectByName(checkers, func(c checker) string { return c.name }, checkNames); err != nil {
		return err
	}
	mutations, err := selectByName(append([]mutation{control}, catalog...), func(m mutation) string { return m.name }, mutationNames)
	if err != nil {
		return err
	}
	sourceModule, err := findModule(ctx)
	if err != nil {
		return err
	}
	outputDirectory, err := os.MkdirTemp("", "sheaf-mutate-")
	if err != nil {
		return err
	}
	log.Printf("the output of each check is kept in %s", outputDirectory)
	if slices.Contains(checkNames, "verify") {
		s.checkerPath = filepath.Join(outputDirectory, "sheaf")
		defer os.Remove(s.checkerPath)
		if err := sourceModule.runGo(ctx, nil, "build", "-o", s.checkerPath, "./cmd/sheaf"); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(s.parallelCount)
	rows := make([]row, len(mutations))
	for index, m := range mutations {
		rows[index].workspace = workspace{m, sourceModule, filepath.Join(outputDirectory, m.name)}
		group.Go(func() error {
			rows[index].runChecks(ctx, s)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(writeTable(os.Stdout, s.checkers, rows), judgeRows(rows))
}

func (r *row) runChecks(ctx context.Context, s *settings) {
	r.findings = make([]string, len(s.checkers))
	if r.err = r.writeOverlay(); r.err != nil {
		return
	}
	for index, c := range s.checkers {
		finding, err := c.run(ctx, &r.workspace, s)
		if r.findings[index], r.err = finding, errors.Join(r.err, err); finding != "" && s.stopsAtFirstFinding {
			break
		}
	}
	r.err = errors.Join(r.err, r.removeBuildCache())
	log.Printf("%s: %q", r.name, r.findings)
}

// judgeRows returns an error for each mutant that survived, and for a control that did not.
func judgeRows(rows []row) (err error) {
	for _, r := range rows {
		switch isDetected := strings.Join(r.findings, "") != ""; {
		case r.err != nil:
			err = errors.Join(err, fmt.Errorf("%s: %w", r.name, r.err))
		case r.mutation == control && isDetected:
			err = errors.Join(err, fmt.Errorf("the unchanged code fails its checks: %q", r.findings))
		case r.mutation != control && !isDetected:
			err = errors.Join(err, fmt.Errorf("no check detects %s", r.name))
		}
	}
	return err
}

func writeTable(output io.Writer, checkers []checker, rows []row) error {
	header := []string{"Mutation", "Bug"}
	for _, c := range checkers {
		header = append(header, c.name)
	}
	table := "| " + strings.Join(header, " | ") + " |\n" + strings.Repeat("|---", len(header)) + "|\n"
	for _, r := range rows {
		table += fmt.Sprintf("| `%s` | %s | %s |\n", r.name, r.description, strings.Join(r.findings, " | "))
	}
	_, err := io.WriteString(output, table)
	return err
}
