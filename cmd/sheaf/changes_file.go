package main

import (
	"fmt"
	"io"
	"os"
)

// findRegularFile returns nil for a pipe, a terminal or a device.
func findRegularFile(output io.Writer) *os.File {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	return file
}

// endPartialLine keeps the first change of this run out of a line that a power loss or a full disk has cut off. output may be nil.
func endPartialLine(output *os.File) error {
	if output == nil {
		return nil
	}
	info, err := output.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	// A shell opens the output only for writing. If it cannot be read, its last line counts as whole.
	lastByte := []byte{'\n'}
	if input, err := os.Open(fmt.Sprint("/dev/fd/", output.Fd())); err == nil {
		defer input.Close()
		_, _ = input.ReadAt(lastByte, info.Size()-1)
	}
	if lastByte[0] != '\n' {
		_, err = output.WriteString("\n")
	}
	return err
}
