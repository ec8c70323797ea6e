// Package knownbugs holds an expected-failure test for each bug of docs/reference/known-issues.md, except in its last section.
//
// Each line of cases.txt names a bug, a script and the script's arguments. A script runs real processes in network namespaces
// of its own. It exits with status 1 while its bug exists, 0 if the product is right, and 2 if its set-up fails. With --control it
// omits the trigger. After a fix, move its line to fixed_cases.txt, where it must pass, or replace it with a test that is as strict.
//
// A simulated case has simulator_test.go as its script, and a key of simulationsByName as its argument. So do the cases
// that use the Go client.
package knownbugs
