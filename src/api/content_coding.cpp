#include "api/content_coding.h"

#define ZLIB_CONST
#include <zlib.h>

#include "base/bytes.h"
#include "base/check.h"
#include "base/compression.h"
#include "base/in_parallel.h"
#include "base/text.h"

namespace patchcensus {
namespace {

using namespace std::string_view_literals;

constexpr size_t piece_bytes = 512 << 10;
constexpr size_t most_threads = 8;

// Without a name or a time, so that every node sends the same bytes.
constexpr auto gzip_header = "\x1f\x8b\x08\0\0\0\0\0\0\xff"sv;
constexpr auto empty_final_block = "\x03\0"sv;

bool is_accepted(Coding coding, std::string_view accept_encoding) {
  return std::ranges::any_of(split(accept_encoding, ','), [&](std::string_view item) {
    const auto words = split(item, ';');
    if (words.front() != name_of(coding)) return false;
    return !words.back().starts_with("q=") || parse_number<double>(words.back().substr(2)) > 0;
  });
}

std::string deflated(std::string_view text) {
  constexpr int without_a_header = -MAX_WBITS;
  constexpr int usual_memory_level = 8;
  constexpr size_t flush_bytes = 16;
  z_stream stream{};
  const int begun = deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, without_a_header,
                                 usual_memory_level, Z_DEFAULT_STRATEGY);
  CHECK(begun == Z_OK, "zlib did not start");
  std::string bytes(deflateBound(&stream, text.size()) + flush_bytes, '\0');
  stream.next_in = reinterpret_cast<const Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = bytes.size();
  const int outcome = deflate(&stream, Z_SYNC_FLUSH);
  CHECK(outcome == Z_OK && stream.avail_out > 0, "zlib failed");
  deflateEnd(&stream);
  return bytes.substr(0, bytes.size() - stream.avail_out);
}

}  // namespace

Coding choose_coding(std::string_view accept_encoding) {
  for (const Coding coding : {Coding::zstd, Coding::gzip}) {
    if (is_accepted(coding, accept_encoding)) return coding;
  }
  return Coding::identity;
}

std::string name_of(Coding coding) {
  return coding == Coding::zstd ? "zstd" : coding == Coding::gzip ? "gzip" : "identity";
}

std::string ContentEncoder::opening() const {
  return std::string(coding_ == Coding::gzip ? gzip_header : "");
}

std::string ContentEncoder::encode(size_t part, std::string text) {
  if (coding_ == Coding::identity) return text;
  std::vector<std::string> pieces((text.size() + piece_bytes - 1) / piece_bytes);
  std::vector<Check> checks(pieces.size());
  in_parallel(most_threads, pieces.size(), [&](const auto& next) {
    Compressor zstd(/*level=*/1, {{ZSTD_c_checksumFlag, 1}});
    while (const auto i = next()) {
      const auto piece = std::string_view(text).substr(*i * piece_bytes, piece_bytes);
      if (coding_ == Coding::zstd) {
        pieces[*i] = zstd.compress(piece.data(), piece.size());
        continue;
      }
      pieces[*i] = deflated(piece);
      checks[*i] = {crc32_z(0, reinterpret_cast<const Bytef*>(piece.data()), piece.size()),
                    piece.size()};
    }
  });
  checks_.at(part) = joined(checks);
  text.clear();  // Its memory is used again.
  for (const std::string& piece : pieces) text += piece;
  return text;
}

std::string ContentEncoder::closing() const {
  if (coding_ != Coding::gzip) return "";
  const Check whole = joined(checks_);
  Writer out;
  out.raw(empty_final_block);
  out.fixed(static_cast<uint32_t>(whole.crc));
  out.fixed(static_cast<uint32_t>(whole.text_bytes));
  return out.take();
}

ContentEncoder::Check ContentEncoder::joined(const std::vector<Check>& checks) {
  Check whole;
  for (const Check& next : checks) {
    whole.crc = crc32_combine(whole.crc, next.crc, static_cast<z_off_t>(next.text_bytes));
    whole.text_bytes += next.text_bytes;
  }
  return whole;
}

}  // namespace patchcensus
