#include "launch/machine.h"

#include <gtest/gtest.h>

#include "node/node.h"
#include "support/results.h"
#include "support/scratch_folder.h"

namespace sluice::test {
namespace {

using launch::FindMemoryLimit;

TEST(MemoryLimit, IsTheTightestOfAVersion2GroupAndItsAncestors) {
  const ScratchFolder root;
  root.Write("proc/self/cgroup", "0::/slurm/job_7/step_0\n");
  root.Write("sys/fs/cgroup/slurm/memory.max", "1073741824\n");
  root.Write("sys/fs/cgroup/slurm/job_7/memory.max", "536870912\n");
  root.Write("sys/fs/cgroup/slurm/job_7/step_0/memory.max", "max\n");
  EXPECT_EQ(FindMemoryLimit(root.path()).bytes, 512 * kMiB);
  EXPECT_TRUE(FindMemoryLimit(root.path()).from_cgroup);
}

TEST(MemoryLimit, IsFoundInAVersion1ContainerThatSeesOnlyItsOwnGroup) {
  const ScratchFolder root;
  root.Write("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/abc\n0::/\n");
  root.Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912\n");
  EXPECT_EQ(FindMemoryLimit(root.path()).bytes, 512 * kMiB);
}

TEST(MemoryLimit, IsTheMachinesWhenNoGroupHasOne) {
  const ScratchFolder root;
  const std::uint64_t ram = FindMemoryLimit(root.path()).bytes;
  root.Write("proc/self/cgroup", "4:memory:/\n");
  root.Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_EQ(FindMemoryLimit(root.path()).bytes, ram);
  EXPECT_FALSE(FindMemoryLimit(root.path()).from_cgroup);
}

TEST(MemoryLimit, IsSharedByDefaultWithRoomToSpare) {
  const launch::MemoryLimit limit{.bytes = 512 * kMiB, .from_cgroup = true, .is_own = true};
  EXPECT_EQ(launch::DefaultMemory(limit, 1), 384 * kMiB);
  EXPECT_EQ(launch::DefaultMemory(limit, 3), 128 * kMiB);
  EXPECT_TRUE(Ok(launch::CheckMemory(128 * kMiB, 4, limit)));
  EXPECT_TRUE(FailsWith(launch::CheckMemory(launch::DefaultMemory(limit, 9), 9, limit),
                        Code::kTooLarge, "512 MiB that this cgroup allows"));
  EXPECT_FALSE(launch::CheckMemory(node::kMinMemoryBytes - 1, 1, limit));
}

TEST(MemoryLimit, OfAServiceMayBeItsThrottle) {
  const ScratchFolder root;
  root.Write("proc/self/cgroup", "0::/sluice.service\n");
  root.Write("sys/fs/cgroup/sluice.service/memory.max", "1073741824\n");
  root.Write("sys/fs/cgroup/sluice.service/memory.high", "536870912\n");
  EXPECT_EQ(launch::DefaultMemory(FindMemoryLimit(root.path()), 1), 384 * kMiB);
}

TEST(MemoryLimit, OfAJobIsSharedWithItsModel) {
  const ScratchFolder root;
  root.Write("proc/self/cgroup", "0::/job_7/step_0\n");
  root.Write("sys/fs/cgroup/job_7/memory.max", "1048576000\n");
  root.Write("sys/fs/cgroup/job_7/step_0/memory.max", "1048576000\n");
  EXPECT_EQ(launch::DefaultMemory(FindMemoryLimit(root.path()), 1), 500 * kMiB);
  root.Write("sys/fs/cgroup/job_7/memory.stat", "file 4096\nanon 734003200\nshmem 104857600\n");
  EXPECT_EQ(launch::DefaultMemory(FindMemoryLimit(root.path()), 1), 270 * kMiB);
}

TEST(MemoryLimit, OfAJobMayBeOnItsProcessesOwnGroup) {
  const auto default_in = [](const std::string& group) {
    const ScratchFolder root;
    root.Write("proc/self/cgroup", "0::/" + group + "\n");
    root.Write("sys/fs/cgroup/" + group + "/memory.max", "1048576000\n");
    return launch::DefaultMemory(FindMemoryLimit(root.path()), 1);
  };
  for (const char* job : {"pbs_jobs.service/jobid/7.head", "pbspro.slice/pbspro-7.head.slice",
                          "torque/7.head", "lsf/site/job.7.12.1700000000"}) {
    EXPECT_EQ(default_in(job), 500 * kMiB) << job;
  }
  for (const char* own : {"", "system.slice/docker-abc.scope", "system.slice/sluice.service"}) {
    EXPECT_EQ(default_in(own), 750 * kMiB) << own;
  }
}

TEST(Cores, AreMissedOnlyByALargeNodeOnALargeHost) {
  EXPECT_TRUE(launch::IsShortOfCores(200 * kGiB, 2, 128));
  EXPECT_FALSE(launch::IsShortOfCores(200 * kGiB, 16, 128));
  EXPECT_FALSE(launch::IsShortOfCores(200 * kGiB, 2, 2));
  EXPECT_FALSE(launch::IsShortOfCores(64 * kMiB, 1, 128));
}

TEST(Polling, IsLeftToNodesThatDoNotCrowdTheirMachine) {
  EXPECT_TRUE(launch::HasCoresToPoll(1, 1));
  EXPECT_TRUE(launch::HasCoresToPoll(32, 16));
  EXPECT_FALSE(launch::HasCoresToPoll(32, 17));
}

}  // namespace
}  // namespace sluice::test
