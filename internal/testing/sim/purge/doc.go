// Package purge tests that deleted keys leave a simulated cluster, and when they must not.
package purge
