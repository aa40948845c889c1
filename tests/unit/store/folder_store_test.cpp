#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/pulse.h"
#include "store/cluster_store.h"
#include "store/files.h"
#include "store/folder_store.h"
#include "support/scratch_folder.h"
#include "unit/store/contract.h"

namespace patchcensus {

namespace fs = std::filesystem;

class FolderStore : public testing::TestWithParam<Clause> {
 protected:
  void SetUp() override {
    fs::create_directory(root);
    store = open_store({.location = root}).value();
  }

  ScratchFolder scratch;
  const fs::path root = scratch.path() / "store";
  std::shared_ptr<Store> store;
};

TEST_P(FolderStore, KeepsTheContract) {
  GetParam().check(*store);
}
INSTANTIATE_TEST_SUITE_P(Clauses, FolderStore, testing::ValuesIn(store_contract()));

TEST_F(FolderStore, AVanishedOrUnmountedRootIsUnavailableUntilItReturns) {
  ASSERT_TRUE(store->put("maps/1", "kept"));
  fs::rename(root, scratch.path() / "away");
  expect_only(Problem::unavailable, *store);
  ASSERT_TRUE(fs::create_directory(root));  // What a bare mount point looks like.
  expect_only(Problem::unavailable, *store);
  fs::copy(scratch.path() / "away", root, fs::copy_options::recursive);
  EXPECT_EQ(store->get("maps/1").value(), "kept");
}

TEST_F(FolderStore, APutDoesNotBeginAgainInAFolderThatHasCoveredTheRoot) {
  ASSERT_TRUE(fs::create_directory(root / "maps"));
  std::jthread writer([&] { std::ignore = store->put("maps/1", std::string(32 << 20, 'x')); });
  while (fs::is_empty(root / "maps")) std::this_thread::yield();
  fs::rename(root, scratch.path() / "away");
  fs::create_directories(root / "lost+found");
  writer.join();
  EXPECT_FALSE(fs::exists(root / "maps"));
}

TEST_F(FolderStore, APutThatRunsOutOfRoomLeavesTheOldObjectAlone) {
  ASSERT_TRUE(store->put("maps/1", "old"));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{.rlim_cur = 1000, .rlim_max = usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> outcome = store->put("maps/1", std::string(2000, 'x'));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(problem_of(outcome), Problem::unavailable);
  EXPECT_THAT(store->list("").value(),
              testing::ElementsAre(testing::FieldsAre("maps/1", 3, testing::_)));
}

TEST_F(FolderStore, WhatAnInterruptedPutLeftIsListedAndCanBeRemoved) {
  fs::create_directory(root / "maps");
  std::ofstream(root / "maps/1.00c0ffee00c0ffee.tmp") << "half";
  ASSERT_TRUE(store->remove(store->list("maps/").value().at(0).key));
  EXPECT_TRUE(fs::is_empty(root));
}

TEST_F(FolderStore, ALongListingIsNotTakenToHang) {
  for (int number = 0; number < 50; ++number) fs::create_directory(root / std::to_string(number));
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  ASSERT_TRUE(store->list_folders(""));
  EXPECT_GE(pulse.signs(), 50U);
}

// The identity is a pipe, so that the folder is covered just after the put has read it.
TEST_F(FolderStore, APutThatIsUnderWayDoesNotLandOnAFolderThatCoversTheStore) {
  fs::create_directory(root / "identity");
  ASSERT_EQ(mkfifo((root / "identity/ours").c_str(), 0600), 0);
  const auto ours = open_cluster_store({.location = root}, "ours").value();
  const std::jthread covering([this] {
    const std::ofstream identity(root / "identity/ours");
    fs::rename(root, scratch.path() / "beneath");
    fs::create_directories(root / "theirs");
  });
  EXPECT_EQ(problem_of(ours->put("maps/1", "one")), Problem::unavailable);
  EXPECT_FALSE(fs::exists(root / "maps"));
}

TEST_F(FolderStore, AStampLandsOnlyBesideTheLastOne) {
  const auto ours = open_cluster_store({.location = root}, "ours").value();
  EXPECT_EQ(problem_of(ours->put_beside("stamps/2", "stamps/1")), Problem::unavailable);
  EXPECT_FALSE(fs::exists(root / "stamps/2"));
  ASSERT_TRUE(folder_store_at(root)->put("stamps/1", ""));
  EXPECT_TRUE(ours->put_beside("stamps/2", "stamps/1") && fs::exists(root / "stamps/2"));
}

TEST(Files, ASecretIsPrivateEvenWhereAPublicFileStood) {
  const ScratchFolder scratch;
  const fs::path path = scratch.path() / "token";
  ASSERT_TRUE(write_file(path, "public") && write_file(path, "secret", 0600));
  EXPECT_EQ(fs::status(path).permissions(), fs::perms(0600));
  EXPECT_EQ(read_file(path).value(), "secret");
}

TEST(Files, AFileThatClaimsToBeEmptyIsReadToItsEnd) {
  EXPECT_THAT(read_file("/proc/self/status").value(), testing::HasSubstr("Threads:"));
}

}  // namespace patchcensus
