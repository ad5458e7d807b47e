package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPartsCoverEveryShardOnce(t *testing.T) {
	for shard := 1; shard <= 16; shard++ {
		partCount := 0
		for _, text := range []string{"1/3", "2/3", "3/3"} {
			if part, err := ParsePart(text); err == nil && part.ContainsShard(shard) {
				partCount++
			}
		}
		if partCount != 1 {
			t.Errorf("shard %d is in %d parts", shard, partCount)
		}
	}
	for _, text := range []string{"0/3", "4/3", "1/0", "1", "1/2/3", "-1/-1", "a/b"} {
		if _, err := ParsePart(text); err == nil {
			t.Errorf("accepted the part %q", text)
		}
	}
}

func TestCheckpointResumesOnlyItsOwnUnfinishedJob(t *testing.T) {
	path, failure := filepath.Join(t.TempDir(), "checkpoint"), errors.New("failure")
	checkpoint, err := OpenCheckpoint(path, "job")
	if err != nil || checkpoint.addKeyCount(3, 7) != nil || !errors.Is(checkpoint.finish(failure), failure) {
		t.Fatalf("saving failed; open returned %v", err)
	}
	if _, err := OpenCheckpoint(path, "other job"); err == nil {
		t.Error("another job accepted the checkpoint")
	}
	if checkpoint, err = OpenCheckpoint(path, "job"); err != nil || checkpoint.GetKeyCount(3) != 7 {
		t.Fatalf("got %+v and error %v", checkpoint, err)
	}
	if err := checkpoint.finish(nil); err != nil {
		t.Fatal(err)
	}
	if checkpoint, err = OpenCheckpoint(path, "job"); err != nil || checkpoint.GetKeyCount(3) != 0 {
		t.Fatalf("after a success, got %+v and error %v", checkpoint, err)
	}
}

func FuzzOpenCheckpoint(f *testing.F) {
	f.Add(`{"shiftkv_job":"job","key_counts":{"1":5}}`)
	f.Add(`{"key":"a","value":"an input file, named by mistake"}`)
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), "checkpoint")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		checkpoint, err := OpenCheckpoint(path, "job")
		if err == nil {
			if err := checkpoint.addKeyCount(1, 1); err != nil {
				t.Fatal(err)
			}
		} else if after, err := os.ReadFile(path); err != nil || string(after) != content {
			t.Fatalf("the refused file changed to %q, with error %v", after, err)
		}
	})
}
