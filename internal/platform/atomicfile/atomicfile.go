// Package atomicfile replaces a file so that a crash or an error leaves either the earlier content or all of the new.
package atomicfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Replace durably gives path the output of write, and mode 0600. It follows a symbolic link, and refuses to replace anything
// but a regular file. The temporary file exists before write runs, so an unwritable directory is reported first.
func Replace(path string, write func(io.Writer) error) error {
	path, err := resolveTarget(path)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return err
	}
	err = errors.Join(writeDurably(file, write), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncParent(path)
}

func resolveTarget(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case path == "-":
		return "", errors.New("standard output cannot be replaced atomically, expected the path of a file (./- for a file named -)")
	case errors.Is(err, fs.ErrNotExist) && path != "":
		return path, nil
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s has mode %v, expected a regular file or none", path, info.Mode())
	}
	return filepath.EvalSymlinks(path)
}

func writeDurably(file *os.File, write func(io.Writer) error) error {
	output := bufio.NewWriterSize(file, 64<<10)
	err := write(output)
	if err == nil {
		err = output.Flush()
	}
	if err != nil {
		return err
	}
	return file.Sync()
}

// SyncParent makes the directory entry of path durable, unless its directory is unreadable or does not support fsync.
func SyncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
