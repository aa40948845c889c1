// What comes from a lane or from the ledger.
#include "base/bytes.h"
#include "base/check.h"
#include "cluster/messages.h"
#include "engine/chunks.h"
#include "fuzz/target.h"
#include "ledger/keys.h"
#include "ledger/live_records.h"

namespace patchcensus::fuzz {
namespace {

void run_message(std::string_view input) {
  const auto message = decode_message(input);
  if (!message) return;
  const std::string bytes = encode(*message);
  CHECK(encode(decode_message(bytes).value()) == bytes, "a message changes when it is passed on");
}

Seeds message_seeds() {
  const Branch branch{{1, 2, 30, 40}, 5, 6};
  return {
      encode(Task{
          "lead", {1, 2}, {"job", true, "census", "{}", {"a/"}, "b/", "c", "paint"}, {}, branch}),
      encode(Task{"lead", {1, 2}, {"job", false, "import", "{}", {}, "a/"}, {}, branch}),
      encode(Heartbeat{"worker", {1, 2}, 3, "the store"}),
      encode(PartAnswer{"worker", {1, 2}, {3, 4}, "bytes"}),
      encode(Failure{"worker", {1, 2}, {Problem::damaged, "why"}, true}),
      encode(HandBack{"worker", {1, 2}}),
      encode(Decision{"lead", {1, 2}}),
      encode(Presence{"worker", true}),
      encode(Assignment{{}, {2, {1}}, 0, {true, {{"a/", {0, 0, 8, 8}}}, {7}}, {{1, "w", "w.1"}}})};
}

// Keeps what is published, as one text after another.
class Recorder final : public NatsConnection {
 public:
  void publish(Outgoing message) override { published.text(message.bytes); }
  void publish_first(Outgoing message) override { publish(message); }
  [[nodiscard]] bool has_unwritten() const override { return false; }
  [[nodiscard]] uint64_t published_bytes() const override { return 0; }
  [[nodiscard]] uint64_t departed_bytes() const override { return 0; }
  Result<> write() override { return {}; }
  Result<> read(const std::function<void(const Incoming&)>& /*take*/) override { return {}; }
  [[nodiscard]] int socket() const override { return -1; }

  Writer published;
};

// A series of texts. Each is tried as a part of one transfer, and as an answer to another.
void run_parts(std::string_view input) {
  Recorder connection;
  ChunkReceiver receiver(connection, 1 << 20);
  ChunkSender sender(connection, "inbox.");
  if (input.size() % 8 == 0)
    sender.send("to", std::string(window_bytes + 3 * chunk_bytes, 'x'), {});
  for (Reader in(input); !in.at_end();) {
    const Incoming incoming{.subject = "inbox.1", .reply = "in.transfer", .bytes = in.text()};
    sender.take_answer(incoming, {});
    if (const auto whole = receiver.take_chunk(incoming, {})) {
      CHECK(whole->size() == Reader(incoming.bytes).number(), "a message has the wrong size");
    }
  }
}

Seeds part_seeds() {
  Recorder connection;
  ChunkSender(connection, "inbox.").send("to", "a short message", {});
  return {connection.published.take(), {"\6\6\0\3abc\6\6\3\3def", 14}};
}

void run_record(std::string_view input) {
  LiveRecords live;
  for (const std::string& key : {keys::pending, keys::maps, keys::region_sets, keys::tokens,
                                 keys::uploads, keys::trash, keys::heartbeats, keys::clock}) {
    live.put({key, std::string(input), 1});
  }
  (void)decode_record<GarbageRecord>({keys::garbage, std::string(input)});
  (void)decode_record<ClosedUploadRecord>({keys::closed, std::string(input)});
  (void)decode_record<RetryRecord>({keys::retries, std::string(input)});
  (void)decode_record<ReceiptRecord>({keys::receipts, std::string(input)});
  for (const auto& [id, job] : live.pending) (void)encode_record(job.record);
}

Seeds record_seeds() {
  return {encode_record(JobRecord{.id = "1"}),
          encode_record(MapRecord{.shape = {2, 3}}),
          encode_record(TokenRecord{}),
          encode_record(UploadRecord{}),
          encode_record(RetryRecord{}),
          encode_record(HeartbeatRecord{{{"job", {0.5, "the store"}}}}),
          encode_record(ClockRecord{}),
          encode_record(RegionSetRecord{})};
}

}  // namespace

std::vector<Decoder> wire_targets() {
  return {{"message", run_message, message_seeds},
          {"message_parts", run_parts, part_seeds},
          {"ledger_record", run_record, record_seeds}};
}

}  // namespace patchcensus::fuzz
