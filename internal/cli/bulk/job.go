package bulk

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// NewJobAdvice ends the messages about a job that a command cannot continue.
const NewJobAdvice = "To start a new job, which overwrites the writes since then, add --job with a new name."

// maxRepetitionDelay is the time after its start in which a complete job is reported as a success. A later command is more
// likely a scheduled one that expects a new job, so it fails.
const maxRepetitionDelay = 12 * time.Hour

// The values of the fields that end the record of a Job.
const (
	storedField = iota + 1
	processedField
)

// Job is what the cluster records of a command that changes many keys, so that a repetition continues it. No field depends
// on when the repetition runs. The record only grows: the fields from InputDigest on are appended later.
type Job struct {
	// Command identifies the action and its options.
	Command uint64
	Source  Source
	// StartedAt is the time from which an age such as "2h ago" counts.
	StartedAt time.Time
	// InputDigest is zero until the job may store keys. Instant, unless zero, is the point at which it has read an archive.
	InputDigest uint64
	Instant     time.Time
	// IsStored means that only deletions remain.
	IsStored bool
	// IsProcessed means that no key remains to store or delete. It is recorded only for a job that "import finish" may end.
	IsProcessed bool
}

// Source describes an input before it is read, and is zero for a pipe.
type Source struct {
	// SampleHash is equal for equal inputs, so it only proves that two differ. It is even only for an archive.
	SampleHash uint32
	// InstanceHash, if SampleHash is equal too, is equal only for one directory, or for one file that has not been modified.
	InstanceHash uint32
}

// NewSource hashes the descriptions for the fields of a Source.
func NewSource(sample, instance string) Source {
	return Source{uint32(xxhash.Sum64String(sample)) | 1, uint32(xxhash.Sum64String(sample + instance))}
}

// NewArchiveSource is NewSource for an archive, whose copies all have its id.
func NewArchiveSource(id, directory string) Source {
	source := NewSource(id, directory)
	source.SampleHash = max(2, source.SampleHash-1)
	return source
}

func (source Source) getNumber() uint64 {
	return uint64(source.SampleHash)<<32 | uint64(source.InstanceHash)
}

// NewJob returns a job that starts now.
func NewJob(source Source, command ...any) Job {
	return Job{Command: max(1, xxhash.Sum64String(fmt.Sprintf("%#v", command))), Source: source, StartedAt: time.UnixMilli(time.Now().UnixMilli())}
}

// String returns the record, which has at most 64 bytes without IsStored and IsProcessed, and is empty for the zero Job.
func (job Job) String() string {
	if job.Command == 0 {
		return ""
	}
	fields := []uint64{job.Command, job.Source.getNumber(), uint64(job.StartedAt.UnixMilli())}
	if job.InputDigest != 0 {
		fields = append(fields, job.InputDigest, uint64(max(0, job.Instant.UnixMicro())))
	}
	if job.IsStored {
		fields = append(fields, storedField)
	}
	if job.IsProcessed {
		fields = append(fields, processedField)
	}
	var record strings.Builder
	for _, field := range fields {
		record.WriteString(strconv.FormatUint(field, 36) + ".")
	}
	return record.String()
}

// ParseJob reverses Job.String. It returns the zero Job for the record of another program.
func ParseJob(record string) Job {
	var fields [7]uint64
	texts := strings.Split(record, ".")
	for index, text := range texts[:min(len(texts)-1, len(fields))] {
		fields[index], _ = strconv.ParseUint(text, 36, 64) // The comparison below finds a malformed field.
	}
	job := Job{Command: fields[0], Source: Source{uint32(fields[1] >> 32), uint32(fields[1])}, StartedAt: time.UnixMilli(int64(fields[2])), InputDigest: fields[3]}
	job.IsStored, job.IsProcessed = fields[5] == storedField, slices.Contains(fields[5:], processedField)
	if fields[4] != 0 {
		job.Instant = time.UnixMicro(int64(fields[4]))
	}
	if job.Command == 0 || job.String() != record {
		return Job{}
	}
	return job
}

// HasSameSource reports whether both jobs have one command, and copies of one archive or one unmodified file.
func (job Job) HasSameSource(other Job) bool {
	return job.mayHaveSameSource(other) && (job.Source == other.Source || job.Source.SampleHash%2 == 0)
}

func (job Job) mayHaveSameSource(other Job) bool {
	return job.Source != Source{} && job.Command == other.Command && job.Source.SampleHash == other.Source.SampleHash
}

// HasSameInput reports whether both jobs have one command, and have read equal inputs.
func (job Job) HasSameInput(other Job) bool {
	return job.InputDigest != 0 && job.Command == other.Command && job.InputDigest == other.InputDigest
}

// MayHaveSameInput is false only if job is known to differ from read, which has its InputDigest.
func (job Job) MayHaveSameInput(read Job) bool {
	return job.HasSameInput(read) || job.HasSameSource(read) || job.InputDigest == 0 && job.mayHaveSameSource(read)
}

// FormatStart returns StartedAt for a message.
func (job Job) FormatStart() string { return job.StartedAt.UTC().Format(time.RFC3339) }

// CheckAge refuses to continue a job with an age if the operator, at the time now, more likely expects a new one.
func (job Job) CheckAge(now time.Time) error {
	if now.Sub(job.StartedAt) <= maxRepetitionDelay {
		return nil
	}
	return fmt.Errorf("the same command has started a job at %s, so its age would count from then: give an absolute time, or add --job with a new name", job.FormatStart())
}

// CompleteJobError is the result of a command whose job an earlier process has completed. The command has changed nothing,
// and exits with 0.
type CompleteJobError struct{ Job Job }

func (err CompleteJobError) Error() string {
	text := fmt.Sprintf("This job started at %s, and is already complete, so nothing was changed.\n", err.Job.FormatStart())
	if instant := err.Job.Instant; !instant.IsZero() {
		text += fmt.Sprintf("It has restored the archive's state at %s.\n", instant.UTC().Format(time.RFC3339))
	}
	return text + NewJobAdvice
}

// NewRepetitionError returns the result of a command that repeats the complete job at the time now. objection, unless
// empty, says why the operator may not have meant a repetition, which makes it a failure.
func (job Job) NewRepetitionError(now time.Time, objection string) error {
	if objection == "" && now.Sub(job.StartedAt) > maxRepetitionDelay {
		objection = fmt.Sprintf("that was over %.0f hours ago", maxRepetitionDelay.Hours())
	}
	if objection == "" {
		return CompleteJobError{job}
	}
	return fmt.Errorf("the same command has completed its job of %s, but %s. %s", job.FormatStart(), objection, NewJobAdvice)
}

// listedJob is a run of the token, or of another token with shared prefixes. Its job is zero unless this program has recorded one.
type listedJob struct {
	client.OpenImport
	job Job
	// isFinished means that some shard has finished the run, and none has aborted it.
	isFinished bool
}

// hasStartedIn is false for a run whose process has ended during its start, and so has read and stored nothing.
func (listed listedJob) hasStartedIn(shards []int) bool {
	return listed.ShardCount == len(shards) || listed.job.InputDigest != 0 || listed.isFinished || listed.IsAborted()
}

// jobList is in the order of the starts.
type jobList struct {
	jobs []listedJob
	// recordsJobs is false until the cluster has finalized wire.SafetyFormat.
	recordsJobs bool
}

func (cluster Cluster) listJobs(ctx context.Context, shards []int) (list jobList, err error) {
	err = cluster.RunRequest(ctx, func(ctx context.Context) error {
		imports, err := cluster.Client.ListImports(ctx, shards)
		for _, run := range slices.Concat(imports.Runs, imports.FinishedJobs, imports.SharedJobs) {
			job := ParseJob(strings.TrimSuffix(run.Job, wire.AbortedJobSuffix))
			list.jobs = append(list.jobs, listedJob{run, job, run.IsFinished && !run.IsAborted()})
		}
		list.recordsJobs = imports.RecordsJobs
		return err
	})
	slices.SortFunc(list.jobs, func(first, second listedJob) int { return strings.Compare(first.ID, second.ID) })
	return list, err
}

// findJob returns the newest run that isSelected accepts, or the zero value.
func (list jobList) findJob(isSelected func(listedJob) bool) (listedJob, bool) {
	for _, listed := range slices.Backward(list.jobs) {
		if isSelected(listed) {
			return listed, true
		}
	}
	return listedJob{}, false
}

func (list jobList) findID(id string) (listedJob, bool) {
	return list.findJob(func(listed listedJob) bool { return listed.ID == id })
}

// describeLaterChanges returns the objection of Job.NewRepetitionError if the command may be the rollback of changes.
// A created key matters only to a restore, which also says which keys are absent.
func describeLaterChanges(changes wire.ImportChanges, isRestore bool) string {
	switch {
	case changes&wire.ImportOverwroteKeys != 0:
		return "a later import has overwritten keys"
	case changes&wire.ImportCreatedKeys != 0 && isRestore:
		return "a later import has created keys"
	case changes&wire.ImportWroteKeys != 0:
		return "a later restore of a prefix may have deleted keys, or an undo may have reverted some. Any later import by an earlier release counts as one"
	default:
		return ""
	}
}

// NewRepetitionError returns the result of a command that repeats a complete restore of all shards.
func (cluster Cluster) NewRepetitionError(ctx context.Context, job Job) error {
	shards := cluster.Sharding.ListShards()
	list, err := cluster.listJobs(ctx, shards)
	if err != nil {
		return err
	}
	restore, _ := list.findID(uuid.UUID(wire.RestoreRunID).String())
	switch {
	case !list.recordsJobs:
		return job.NewRepetitionError(time.Now(), `until "shiftkv upgrade finalize", the cluster does not record whether a later import has changed keys`)
	case restore.JobShardCount < len(shards):
		return job.NewRepetitionError(time.Now(), "not every shard remembers whether a later import has changed keys")
	}
	return job.NewRepetitionError(time.Now(), describeLaterChanges(restore.LaterChanges, true))
}

// JobRecord holds the Job of a command that stores its keys by other means. It is a run without keys, in every shard, so
// that the reset of one does not lose it. The zero value records nothing.
type JobRecord struct {
	Job Job
	// IsResumed means that an earlier process has started the job, and IsComplete that it has called Finish.
	IsResumed, IsComplete bool

	cluster Cluster
	// run is nil if the cluster records no jobs.
	run *client.ImportRun
}

// RecordJob is for a command with an age. It finds the job with the command and the source of job, or else records job.
func (cluster Cluster) RecordJob(ctx context.Context, job Job) (JobRecord, error) {
	record, run := JobRecord{Job: job, cluster: cluster}, client.NewImportRun(cluster.Sharding.ListShards())
	list, err := cluster.listJobs(ctx, run.Shards)
	if err != nil || !list.recordsJobs {
		return record, err
	}
	record.run = run
	if listed, exists := list.findJob(func(listed listedJob) bool { return listed.job.HasSameSource(job) }); exists {
		if !listed.IsOwn {
			return record, fmt.Errorf("another token has started the same command at %s: give an absolute time, or add --job with a new name", listed.job.FormatStart())
		}
		// The record stores no key, so it needs no tombstones, and a large undo exceeds their limit itself.
		if listed.IsAborted() || listed.Refusal != "" && !strings.HasSuffix(listed.Refusal, api.ErrImportOutdated.Error()) {
			return record, fmt.Errorf(`"import abort" or a restore has ended the job of %s, from which the age would count: give an absolute time, or add --job with a new name`, listed.job.FormatStart())
		}
		run.ID, record.Job, record.IsResumed, record.IsComplete = listed.ID, listed.job, true, listed.isFinished
		run.Job = listed.job.String()
		return record, listed.job.CheckAge(job.StartedAt)
	}
	run.Job = job.String()
	return record, cluster.StartImport(ctx, run, func(client.ImportRunStatus) error { return nil })
}

// Finish records that the job is complete. If that fails, a repetition only finds no work left.
func (record JobRecord) Finish(ctx context.Context) {
	if record.run != nil {
		_, _ = record.cluster.sendCleanupAction(ctx, record.cluster.Client.FinishImportRun, record.run)
	}
}

// Discard makes the next command a new job. If that fails, the record expires.
func (record JobRecord) Discard(ctx context.Context) {
	if record.run != nil {
		_, _ = record.cluster.sendCleanupAction(ctx, record.cluster.Client.AbortImportRun, record.run)
	}
}

// DiscardJobRecord is JobRecord.Discard for the record of job that an earlier process may have left.
func (cluster Cluster) DiscardJobRecord(ctx context.Context, job Job) {
	ctx, cancel := context.WithTimeout(ctx, client.ImportCleanupTimeout)
	defer cancel()
	list, _ := cluster.listJobs(ctx, cluster.Sharding.ListShards()) // After an error, the record expires.
	if listed, exists := list.findJob(func(listed listedJob) bool { return listed.job.HasSameSource(job) }); exists && listed.IsOwn && !listed.IsAborted() {
		JobRecord{cluster: cluster, run: &client.ImportRun{ID: listed.ID, Shards: cluster.Sharding.ListShards(), Job: listed.Job}}.Discard(ctx)
	}
}
