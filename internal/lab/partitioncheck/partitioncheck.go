// Package partitioncheck checks the history of a run on the machines that recorded it.
//
// Each machine splits its history by key. The first machines each download and check one partition of all histories, and
// machine 0 merges their results with every machine's summary.
package partitioncheck

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/lab/exchange"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	maxPartitionCount   = 32
	downloadConcurrency = 12
	// checkTimeout is many times what the check of a full-size run takes.
	checkTimeout = 10 * time.Minute
	// verdictLinger lets the other machines download the verdict before machine 0 exits.
	verdictLinger = 5 * exchange.RetryInterval

	summaryName, resultName, verdictName = "summary", "result", "verdict"
)

// Verdict is what every machine learns of the report.
type Verdict struct {
	IsPassed bool   `json:"is_passed"`
	Summary  string `json:"summary"`
}

type checker struct {
	exchange       *exchange.Exchange
	output         recording.Directory
	partitionCount int
}

// CheckRun must run on every machine after its part of the run has been recorded in output. Machine 0 writes the report there.
func CheckRun(ctx context.Context, files *exchange.Exchange, machineIndex int, output recording.Directory) (verdict Verdict, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	c := checker{files, output, min(files.GetMachineCount(), maxPartitionCount)}
	if err := c.publishHistory(); err != nil {
		return verdict, err
	}
	if machineIndex < c.partitionCount {
		if err := c.checkPartition(ctx, machineIndex); err != nil {
			return verdict, err
		}
	}
	if machineIndex != 0 {
		return verdict, files.WaitForValue(ctx, 0, verdictName, &verdict)
	}
	if verdict, err = c.writeReport(ctx); err == nil {
		err = files.PublishValue(verdictName, verdict)
		timing.SleepUntil(ctx, time.Now().Add(verdictLinger))
	}
	return verdict, err
}

func (c checker) getPath(elements ...string) string {
	return filepath.Join(c.output.GetCheckPath(), filepath.Join(elements...))
}

func (c checker) publishHistory() error {
	if err := os.RemoveAll(c.getPath()); err != nil {
		return err
	}
	if err := c.output.Split(c.getPath("own"), c.partitionCount); err != nil {
		return err
	}
	if err := c.output.Summarize(recording.Directory(c.getPath("own", summaryName))); err != nil {
		return err
	}
	publishDirectory := func(name string, fileNames []string) {
		for _, fileName := range fileNames {
			c.exchange.PublishFile(path.Join(name, fileName), c.getPath("own", name, fileName))
		}
	}
	for index := range c.partitionCount {
		publishDirectory(strconv.Itoa(index), recording.PartitionFileNames)
	}
	publishDirectory(summaryName, recording.SummaryFileNames)
	return nil
}

// mergeDirectories downloads the directory that every machine has published under name.
func (c checker) mergeDirectories(ctx context.Context, name string, fileNames []string) (report.Input, error) {
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(downloadConcurrency)
	var directories []recording.Directory
	for machine := range c.exchange.GetMachineCount() {
		directory := c.getPath("downloaded", name, fmt.Sprint("machine-", machine))
		directories = append(directories, recording.Directory(directory))
		for _, fileName := range fileNames {
			downloads.Go(func() error {
				return c.exchange.WaitForFile(ctx, machine, path.Join(name, fileName), filepath.Join(directory, fileName))
			})
		}
	}
	if err := downloads.Wait(); err != nil {
		return report.Input{}, err
	}
	return recording.MergeDirectories(directories)
}

func (c checker) checkPartition(ctx context.Context, index int) error {
	input, err := c.mergeDirectories(ctx, strconv.Itoa(index), recording.PartitionFileNames)
	if err != nil {
		return err
	}
	return c.exchange.PublishValue(resultName, report.CheckPartition(input))
}

func (c checker) writeReport(ctx context.Context) (Verdict, error) {
	input, err := c.mergeDirectories(ctx, summaryName, recording.SummaryFileNames)
	for machine := 0; machine < c.partitionCount && err == nil; machine++ {
		var partition report.Partition
		if err = c.exchange.WaitForValue(ctx, machine, resultName, &partition); err == nil {
			err = input.AddPartition(partition)
		}
	}
	if err != nil {
		return Verdict{}, err
	}
	result := report.Evaluate(input)
	return Verdict{IsPassed: result.IsPassed(), Summary: report.FormatSummary(result)}, report.Write(string(c.output), result)
}
