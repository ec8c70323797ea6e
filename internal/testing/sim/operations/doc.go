// Package operations tests the controller and the operator's commands on simulated clusters under load.
package operations
