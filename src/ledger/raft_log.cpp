#include "ledger/raft_log.h"

#include <fcntl.h>
#include <unistd.h>
#include <algorithm>
#include <boost/crc.hpp>
#include <vector>

#include "base/bytes.h"
#include "ledger/protobuf.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t member_record = 1;    // Its data: the ids of the member and its cluster.
constexpr uint64_t entry_record = 2;     // Type, term, index, command.
constexpr uint64_t state_record = 3;     // Term, vote, commit.
constexpr uint64_t crc_record = 4;       // Starts a file with the CRC that the last one ended on.
constexpr uint64_t snapshot_record = 5;  // Index, term.

constexpr size_t sector_bytes = 512;

uint32_t extend_crc(uint32_t crc, std::string_view bytes) {
  uint32_t remainder = 0;  // Boost wants it with its bits in the other order.
  for (int bit = 0; bit < 32; ++bit) remainder |= ((~crc >> bit) & 1U) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc32c(remainder);
  crc32c.process_bytes(bytes.data(), bytes.size());
  return crc32c.checksum();
}

struct Segment {
  LogPosition end;
  uint64_t member_id = 0;
  uint64_t term = 0;  // These two are of the last state.
  uint64_t committed_index = 0;
  uint32_t crc = 0;
  size_t sound_bytes = 0;
  bool damaged = false;  // The record after those is not merely unfinished.
};

// A write that a crash cut short leaves some sector as it was, which is full of zeros.
bool has_unwritten_sector(std::string_view file, size_t begin, size_t end) {
  for (size_t at = begin; at < end; at = (at / sector_bytes + 1) * sector_bytes) {
    const std::string_view rest_of_sector = file.substr(at, sector_bytes - at % sector_bytes);
    if (rest_of_sector.find_first_not_of('\0') == std::string_view::npos) return true;
  }
  return false;
}

Segment scan(std::string_view bytes) {
  Segment segment;
  Reader reader(bytes);
  while (const auto length = reader.fixed<uint64_t>()) {
    const std::string_view encoded = reader.raw(length << 8 >> 8);
    const size_t padding = reader.raw((length >> 56) & 7).size();
    const Protobuf record = parse_protobuf(encoded);
    const uint64_t type = record.numbers[1];
    const auto crc = static_cast<uint32_t>(record.numbers[2]);
    const std::string_view data = record.bytes[3];
    const size_t end = segment.sound_bytes + sizeof length + encoded.size() + padding;
    if (!reader.ok()) break;
    if (type == 0 || type > snapshot_record ||
        (type != crc_record && crc != extend_crc(segment.crc, data))) {
      segment.damaged = !has_unwritten_sector(bytes, segment.sound_bytes, end);
      break;
    }
    segment.crc = crc;
    segment.sound_bytes = end;
    if (type == member_record) segment.member_id = parse_protobuf(data).numbers[1];
    if (type == state_record) {
      const auto state = parse_protobuf(data).numbers;
      segment.term = state[1];
      segment.committed_index = state[3];
    }
    if (type != entry_record && type != snapshot_record) continue;
    // A later entry replaces any at or after its index; a snapshot may be of entries long past.
    const auto numbers = parse_protobuf(data).numbers;
    segment.end = type == entry_record ? LogPosition{numbers[2], numbers[3]}
                                       : std::max(segment.end, {numbers[2], numbers[1]});
  }
  return segment;
}

std::vector<fs::path> files_newest_first(const fs::path& data_dir, const std::string& kind) {
  std::vector<fs::path> files;
  std::error_code cause;
  for (fs::directory_iterator at(data_dir / "member" / kind, cause), end; !cause && at != end;
       at.increment(cause)) {
    if (at->path().extension() == "." + kind) files.push_back(*at);
  }
  std::ranges::sort(files, std::greater());
  return files;
}

// A protocol buffer whose fields are these numbers, and then the bytes if there are any.
std::string protobuf_of(std::initializer_list<uint64_t> numbers, std::string_view bytes = "") {
  Writer message;
  uint64_t field = 0;
  for (const uint64_t number : numbers) {
    message.number(++field << 3);
    message.number(number);
  }
  if (!bytes.empty()) {
    message.number(++field << 3 | 2);
    message.text(bytes);
  }
  return message.take();
}

std::string framed(uint64_t type, std::string_view data, uint32_t& crc) {
  crc = extend_crc(crc, data);
  const std::string record = protobuf_of({type, crc}, data);
  const uint64_t padding = (8 - record.size() % 8) % 8;
  Writer frame;
  frame.fixed<uint64_t>(record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56));
  frame.raw(record + std::string(padding, '\0'));
  return frame.take();
}

// The entry with which a leader gives a learner the vote. etcd passes over it for a voter.
std::string promotion_of(uint64_t member_id, LogPosition at) {
  constexpr uint64_t changes_members = 1;
  constexpr uint64_t adds_voter = 0;
  const std::string context = fmt::format(R"({{"id":{},"isPromote":true}})", member_id);
  return protobuf_of({changes_members, at.term, at.index},
                     protobuf_of({/*request=*/0, adds_voter, member_id}, context));
}

}  // namespace

LogPosition end_of_raft_log(const fs::path& data_dir) {
  // The newest file may hold nothing yet but a note of an older snapshot.
  LogPosition end;
  std::vector<fs::path> files = files_newest_first(data_dir, "wal");
  files.resize(std::min<size_t>(files.size(), 2));
  for (const fs::path& file : files) end = std::max(end, scan(read_file(file).value_or("")).end);
  return end;
}

Result<> check_raft_log(const fs::path& data_dir) {
  const auto damaged = [](const fs::path& file) {
    return fail(Problem::damaged, "{} does not match its checksums", file.filename().string());
  };
  const std::vector<fs::path> files = files_newest_first(data_dir, "wal");
  for (const fs::path& file : files) {
    const std::string bytes = read_file(file).value_or("");
    const Segment segment = scan(bytes);
    const bool has_rest = file != files.front() &&
                          bytes.find_first_not_of('\0', segment.sound_bytes) != std::string::npos;
    if (segment.damaged || has_rest) return damaged(file);
  }
  // etcd starts from the newest of these: a CRC, and the members as of some entry of the log.
  // One that a crash cut short is malformed, and etcd goes back to the one before.
  if (const auto snapshots = files_newest_first(data_dir, "snap"); !snapshots.empty()) {
    const fs::path& file = snapshots.front();
    const std::string bytes = read_file(file).value_or("");
    const Protobuf snapshot = parse_protobuf(bytes);
    if (snapshot.well_formed && snapshot.numbers[1] != extend_crc(0, snapshot.bytes[2])) {
      return damaged(file);
    }
  }
  return {};
}

// In place, as etcd would append it, so that the file keeps the room that was set aside for it.
Result<> raise_raft_term(const fs::path& data_dir, uint64_t term) {
  const std::vector<fs::path> files = files_newest_first(data_dir, "wal");
  if (files.empty()) return {};
  TRY_ASSIGN(const std::string bytes, read_file(files.front()));
  Segment segment = scan(bytes);
  if (segment.term == 0 || segment.term >= term) return {};
  std::string record =
      framed(state_record, protobuf_of({term, /*vote=*/0, segment.committed_index}), segment.crc);
  // Zeros replace what a crash has left of an unfinished write.
  const size_t used_bytes = std::max(segment.sound_bytes, bytes.find_last_not_of('\0') + 1);
  record.resize(std::max(record.size(), used_bytes - segment.sound_bytes));
  const int file = open(files.front().c_str(), O_WRONLY | O_CLOEXEC | O_DSYNC);
  const bool is_written =
      file >= 0 && pwrite(file, record.data(), record.size(),
                          static_cast<off_t>(segment.sound_bytes)) == std::ssize(record);
  const std::error_code cause(errno, std::generic_category());
  if (file >= 0) close(file);
  if (is_written) return {};
  return file_error("write", files.front(), cause);
}

Result<> commit_raft_log(const fs::path& data_dir, uint64_t term) {
  const std::vector<fs::path> files = files_newest_first(data_dir, "wal");
  if (files.empty()) return fail(Problem::damaged, "{} holds no ledger.", data_dir.string());
  TRY_ASSIGN(std::string bytes, read_file(files.front()));
  const Segment segment = scan(bytes);
  bytes.resize(segment.sound_bytes);
  LogPosition end = end_of_raft_log(data_dir);
  ++end.index;
  uint32_t crc = segment.crc;
  bytes += framed(entry_record, promotion_of(segment.member_id, end), crc);
  bytes += framed(state_record, protobuf_of({term, /*vote=*/0, end.index}), crc);
  return write_file(files.front(), bytes, 0600);
}

}  // namespace patchcensus
