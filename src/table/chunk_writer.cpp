#include "table/chunk_writer.h"

#include <algorithm>
#include <cmath>

#include "table/encodings.h"

namespace patchcensus {
namespace {

// Once one more batch could take a dictionary past 16-bit indexes, its values hardly repeat. The
// rest of the chunk is then written plainly.
constexpr size_t max_dictionary_size = (1 << 16) - max_batch_rows;

// fastparquet silently misreads deltas of more than 28 bits. Values within this range need no more,
// and a page with a wider range is written plainly.
constexpr uint64_t max_range_for_deltas = (1 << 27) - 1;

std::vector<uint32_t>& scratch_indexes() {
  thread_local std::vector<uint32_t> indexes;
  return indexes;
}

template <class Number>
std::pair<Number, Number> range_of(std::span<const Number> numbers) {
  std::pair range{numbers.front(), numbers.front()};
  for (const Number number : numbers) {
    range = {std::min(range.first, number), std::max(range.second, number)};
  }
  return range;
}

}  // namespace

void ChunkWriter::add_page(const ColumnValues& values, size_t rows) {
  Writer body;
  body.reserve(4 * rows);
  const PageEncoding encoding =
      std::visit([&](auto& typed) { return encode(typed, body); }, values);
  info_.uncompressed_bytes += write_page(pages_, {PageType::data, encoding, rows, body.take()});
}

PageEncoding ChunkWriter::encode(const IntegerValues& values, Writer& body) {
  if (encoding_ != ColumnEncoding::delta) return encode_numbers<int64_t>(values, body);
  const auto [least, most] = range_of<int64_t>(values);
  if (static_cast<uint64_t>(most) - static_cast<uint64_t>(least) > max_range_for_deltas)
    return encode_numbers<int64_t>(values, body);
  extend_range(least, most);
  write_deltas(body, values);
  return PageEncoding::delta_binary_packed;
}

PageEncoding ChunkWriter::encode(const RealValues& values, Writer& body) {
  const auto is_null = [](double value) { return std::isnan(value); };
  const auto nulls = static_cast<size_t>(std::ranges::count_if(values, is_null));
  info_.nulls += nulls;
  write_presence(body, values, nulls);
  if (nulls == 0) return encode_numbers<double>(values, body);
  RealValues present = values;
  std::erase_if(present, is_null);
  return present.empty() ? PageEncoding::plain : encode_numbers<double>(present, body);
}

PageEncoding ChunkWriter::encode(const TextValues& runs, Writer& body) {
  std::vector<uint32_t>& indexes = scratch_indexes();
  indexes.clear();
  for (const TextRun& run : runs) {
    indexes.insert(indexes.end(), run.rows,
                   texts_.try_emplace(run.text, texts_.size()).first->second);
  }
  write_indexes(body, indexes);
  return PageEncoding::rle_dictionary;
}

PageEncoding ChunkWriter::encode(const PointValues& points, Writer& body) {
  for (const auto& point : points) {
    body.fixed(wkb_point_bytes);
    body.raw(wkb_point_opening);
    body.fixed(point);
  }
  return PageEncoding::plain;
}

PageEncoding ChunkWriter::encode(const PolygonValues& polygons, Writer& body) {
  for (const std::string& wkb : polygons) {
    body.fixed(static_cast<uint32_t>(wkb.size()));
    body.raw(wkb);
  }
  return PageEncoding::plain;
}

template <class Number>
PageEncoding ChunkWriter::encode_numbers(std::span<const Number> numbers, Writer& body) {
  const size_t known = numbers_.words().size();
  if (encoding_ != ColumnEncoding::dictionary || known > max_dictionary_size) {
    const auto [least, most] = range_of(numbers);
    extend_range(least, most);
    for (const Number number : numbers) write_plain(std::bit_cast<uint64_t>(number), body);
    return PageEncoding::plain;
  }
  std::vector<uint32_t>& indexes = scratch_indexes();
  indexes.resize(numbers.size());
  numbers_.look_up(numbers, indexes.data());
  for (const uint64_t word : std::span(numbers_.words()).subspan(known)) {
    extend_range(std::bit_cast<Number>(word), std::bit_cast<Number>(word));
  }
  write_indexes(body, indexes);
  return PageEncoding::rle_dictionary;
}

template <class Number>
void ChunkWriter::extend_range(Number least, Number most) {
  if (range_) {
    least = std::min(least, std::bit_cast<Number>(range_->first));
    most = std::max(most, std::bit_cast<Number>(range_->second));
  }
  if constexpr (std::is_same_v<Number, double>) {
    // The specification wants a range that ends at zero to include zeros of both signs.
    if (least == 0) least = -0.0;
    if (most == 0) most = 0.0;
  }
  range_ = {std::bit_cast<uint64_t>(least), std::bit_cast<uint64_t>(most)};
}

void ChunkWriter::write_plain(uint64_t word, Writer& out) const {
  type_ == ColumnType::int32 ? out.fixed(static_cast<uint32_t>(word)) : out.fixed(word);
}

void ChunkWriter::write_dictionary(Writer& out) {
  const size_t size = numbers_.words().size() + texts_.size();
  if (size == 0) return;
  Writer body;
  for (const uint64_t word : numbers_.words()) write_plain(word, body);
  std::vector<std::string_view> texts(texts_.size());
  for (const auto& [text, index] : texts_) texts[index] = text;
  for (const std::string_view text : texts) {
    body.fixed(static_cast<uint32_t>(text.size()));
    body.raw(text);
  }
  info_.uncompressed_bytes +=
      write_page(out, {PageType::dictionary, PageEncoding::plain, size, body.take()});
}

void ChunkWriter::set_statistics() {
  if (!texts_.empty()) {
    info_.least = texts_.begin()->first;
    info_.most = texts_.rbegin()->first;
  }
  if (!range_) return;
  const auto plain = [&](uint64_t word) {
    Writer out;
    write_plain(word, out);
    return out.take();
  };
  info_.least = plain(range_->first);
  info_.most = plain(range_->second);
}

ChunkInfo ChunkWriter::finish(Writer& out) {
  const size_t start = out.size();
  write_dictionary(out);
  info_.dictionary_bytes = out.size() - start;
  out.raw(pages_.take());
  info_.size_bytes = out.size() - start;
  set_statistics();
  return std::move(info_);
}

}  // namespace patchcensus
