#include "ledger/raft_log.h"

#include <gtest/gtest.h>

#include "ledger/etcd.h"
#include "ledger/sealed_value.h"
#include "store/files.h"
#include "support/etcd_server.h"

namespace patchcensus {
namespace {

class RaftLog : public testing::Test {
 protected:
  // Returns where etcd says that its log then ends. Etcd's first deadline is meant for small
  // records and a dying leader, and a busy machine cannot write a mebibyte within it.
  LogPosition put(const std::string& value) {
    call("kv/put", {{"key", to_base64("key")}, {"value", to_base64(seal_value("key", value))}});
    const Json status = call("maintenance/status", Json::object());
    return {number_at(status, "raftTerm"), number_at(status, "raftIndex")};
  }

  Json call(std::string_view method, const Json& request) {
    const auto answer = server.gateway().call(method, request, std::chrono::minutes(1));
    EXPECT_TRUE(answer) << answer.error().message;
    return answer.value();
  }

  EtcdServer server;
};

TEST_F(RaftLog, EndsWhereEtcdSaysEvenAfterAKill) {
  EXPECT_EQ(end_of_raft_log(server.data_dir() / "nothing"), LogPosition{});
  for (size_t size = 1; size < 4; ++size) {
    const LogPosition end = put(std::string(size, 'x'));
    server.kill();
    EXPECT_EQ(end_of_raft_log(server.data_dir()), end);
    server.start();
  }
}

TEST_F(RaftLog, IsFollowedIntoItsSecondFile) {
  for (int mebibytes = 0; mebibytes < 64; ++mebibytes) {
    const LogPosition end = put(std::string(1 << 20, 'x'));
    if (mebibytes >= 60) {
      EXPECT_EQ(end_of_raft_log(server.data_dir()), end);
    }
  }
}

TEST_F(RaftLog, EndsBeforeAFlippedBit) {
  const LogPosition sound = put("first");
  put("second");
  server.kill();
  const auto file = server.data_dir() / "member/wal/0000000000000000-0000000000000000.wal";
  std::string bytes = read_file(file).value();
  bytes[bytes.rfind("second")] ^= 1;
  ASSERT_TRUE(write_file(file, bytes));
  EXPECT_EQ(end_of_raft_log(server.data_dir()), sound);
}

TEST_F(RaftLog, EtcdAcceptsTheRecordThatCommitsIt) {
  put("kept");
  server.kill();
  ASSERT_TRUE(commit_raft_log(server.data_dir(), 1'000));
  server.start();
  EXPECT_EQ(Etcd({server.gateway()}, 0).get("key").value()->value, "kept");
  EXPECT_GT(put("next").term, 1'000);
}

}  // namespace
}  // namespace patchcensus
