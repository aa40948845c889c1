#include "ledger/damage_check.h"

#include <gtest/gtest.h>
#include <fstream>

#include "ledger/bolt_file.h"
#include "ledger/etcd.h"
#include "ledger/protobuf.h"
#include "ledger/sealed_value.h"
#include "store/files.h"
#include "support/etcd_server.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Like the ledger's ids, no two differ in just one bit.
std::string key(int number) {
  return fmt::format("key/{0:02}-{0:02}", number);
}

class DamageCheck : public testing::Test {
 protected:
  // Enough for a tree of two levels, with overwritten keys, removals and a value of several pages.
  void fill() {
    Etcd etcd = server.patient_client();
    for (int number = 0; number < 60; ++number) {
      Transaction writing{.puts = {{key(number % 50), std::string(40, 'x')}}};
      if (number % 7 == 6) writing.removals.push_back(key(number - 3));
      if (number == 20) writing.puts.push_back({"long", std::string(5'000, 'y')});
      while (!etcd.transact(writing)) continue;
    }
  }

  // It commits the database, and leaves no unused pages in it.
  void defragment() {
    ASSERT_TRUE(server.gateway().call("maintenance/defragment", Json::object(), 1min));
  }

  // The revision, key and value of each record, as etcd would find them.
  [[nodiscard]] std::string contents() const {
    std::string all;
    const auto add = [&](std::string_view bucket, std::string_view key, std::string_view value) {
      if (bucket != "key") return Result<>();
      const Protobuf record = parse_protobuf(value);
      all.append(key.substr(0, 8)).append(record.bytes[1]).append(record.bytes[5]);
      return Result<>();
    };
    return read_bolt_file(database, add) ? all : "unreadable";
  }

  EtcdServer server;
  std::filesystem::path database = server.data_dir() / "member/snap/db";
};

void flip(const std::filesystem::path& path, std::streamoff place, int bit) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(place).get();
  file.seekp(place).put(static_cast<char>(byte ^ (1 << bit)));
}

TEST_F(DamageCheck, FindsEveryFlipThatChangesARecord) {
  fill();
  defragment();
  server.kill();
  ASSERT_TRUE(check_member_files(server.data_dir()));
  const std::string sound = contents();
  const std::string bytes = read_file(database).value();
  // A flip in the first two pages undoes the last commit, which etcd then applies again.
  const auto first = static_cast<std::streamoff>(2 * getpagesize());
  int found = 0;
  for (auto place = first; place <= std::streamoff(bytes.find_last_not_of('\0')); ++place) {
    const int bit = static_cast<int>((place + place / 16) % 8);
    flip(database, place, bit);
    if (check_database(database)) {
      EXPECT_TRUE(contents() == sound) << "bit " << bit << " of byte " << place;
    } else {
      ++found;
    }
    flip(database, place, bit);
  }
  EXPECT_GT(found, 10'000);
}

TEST_F(DamageCheck, FindsAFlipInTheCountersOfAKeyThatWasPutOnce) {
  Etcd client = server.patient_client();
  ASSERT_TRUE(client.transact({.puts = {{"first", "1"}}}));
  ASSERT_EQ(client.transact({.puts = {{"zebra", "1"}}}).value().revision, 3);
  defragment();
  server.kill();
  ASSERT_TRUE(check_database(database));
  const size_t place = read_file(database).value().find("zebra\x10\x03");
  constexpr int first_revision = 6;
  constexpr int count_of_puts = 10;
  for (const auto& [field, bit] :
       {std::pair(first_revision, 0), {count_of_puts, 0}, {count_of_puts, 1}}) {
    flip(database, static_cast<std::streamoff>(place) + field, bit);
    EXPECT_FALSE(check_database(database)) << field << " " << bit;
    flip(database, static_cast<std::streamoff>(place) + field, bit);
    ASSERT_TRUE(check_database(database));
  }
}

TEST_F(DamageCheck, ACompactionOrAKillIsNoDamage) {
  for (int round = 0; round < 3; ++round) {
    fill();
    const Json request = {{"revision", server.gateway().reach_quorum().value() - 10}};
    ASSERT_TRUE(server.gateway().call("kv/compaction", request, 1min));
    server.kill();
    const auto checked = check_member_files(server.data_dir());
    EXPECT_TRUE(checked) << checked.error().message;
    server.start();
  }
}

TEST_F(DamageCheck, TellsAFlipInTheLogFromAnUnfinishedWrite) {
  fill();
  server.kill();
  const auto log = server.data_dir() / "member/wal/0000000000000000-0000000000000000.wal";
  std::string bytes = read_file(log).value();
  const size_t place = bytes.find("yyyy") + 2'000;
  flip(log, static_cast<std::streamoff>(place), 0);
  EXPECT_FALSE(check_member_files(server.data_dir()));

  bytes.resize(place);
  bytes.resize(place + 10'000, '\0');
  ASSERT_TRUE(write_file(log, bytes));
  EXPECT_TRUE(check_member_files(server.data_dir()));
}

TEST(SealedValue, BelongsToItsKeyAndIsRequired) {
  const std::string sealed = seal_value("live/maps/zebra", "stripes");
  EXPECT_EQ(unseal_value("live/maps/zebra", sealed), "stripes");
  EXPECT_EQ(unseal_value("live/mapr/zebra", sealed), std::nullopt);
  EXPECT_EQ(unseal_value("history/ann/1", "0123456789abcdef"), std::nullopt);
}

}  // namespace
}  // namespace patchcensus
