// The part of Thrift's compact protocol in which Parquet writes its page headers and its footer.
//
// A struct is a series of fields and then a zero byte. A field begins with one byte: how far its id
// is from the previous field's, and its type. Whole numbers are zigzag varints, as in base/bytes.h.
#pragma once

#include "base/bytes.h"

namespace patchcensus {

enum class ThriftType : uint8_t { i32 = 5, i64 = 6, binary = 8, list = 9, structure = 12 };

// Writes one struct. Requires: the ids of its fields ascend, by 15 at most.
class ThriftWriter {
 public:
  // Calls `fields` with a writer, and then ends the struct.
  static void write_struct(Writer& out, auto fields) {
    ThriftWriter writer(out);
    fields(writer);
    out.fixed(uint8_t{0});
  }

  void i32(int id, auto value) {
    begin(id, ThriftType::i32).signed_number(static_cast<int32_t>(value));
  }
  void i64(int id, auto value) {
    begin(id, ThriftType::i64).signed_number(static_cast<int64_t>(value));
  }
  void binary(int id, std::string_view bytes) { begin(id, ThriftType::binary).text(bytes); }
  void structure(int id, auto fields) { write_struct(begin(id, ThriftType::structure), fields); }

  // The caller then writes the items to the writer that this returns.
  Writer& list(int id, ThriftType item_type, size_t size);

  // Calls `fields(writer, index)` for each item.
  void structures(int id, size_t size, auto fields) {
    list(id, ThriftType::structure, size);
    for (size_t i = 0; i < size; ++i) {
      write_struct(out_, [&](ThriftWriter& item) { fields(item, i); });
    }
  }

 private:
  explicit ThriftWriter(Writer& out) : out_(out) {}
  Writer& begin(int id, ThriftType type);

  Writer& out_;
  int last_id_ = 0;
};

// One field of a struct that is being read. Asking for the wrong type is a flaw of the Reader.
class ThriftField {
 public:
  // Calls `visit` for each field. A field that `visit` does not read is skipped.
  static void read_struct(Reader& in, auto visit, int depth = 0) {
    for (ThriftField field(in, depth); field.advance();) {
      visit(field);
      if (!field.was_read_) field.skip();
    }
  }

  [[nodiscard]] int id() const { return id_; }

  // An i32 or an i64 that is not negative.
  uint64_t count();
  std::string_view binary() { return expect(ThriftType::binary) ? in_.text() : ""; }
  void structure(auto visit) {
    if (expect(ThriftType::structure)) read_struct(in_, visit, depth_ + 1);
  }

  // For each struct in a list, calls `begin_item`, and then `visit` for each of its fields.
  void structures(auto begin_item, auto visit) {
    const auto [item_type, size] = begin_list();
    in_.require(item_type == ThriftType::structure);
    for (size_t i = 0; i < size && in_.ok(); ++i) {
      begin_item();
      read_struct(in_, visit, depth_ + 1);
    }
  }

 private:
  ThriftField(Reader& in, int depth) : in_(in), depth_(depth) {}
  bool advance();
  bool expect(ThriftType type);
  std::pair<ThriftType, size_t> begin_list();
  void skip();
  void skip_value(ThriftType type);

  Reader& in_;
  int depth_;
  int id_ = 0;
  ThriftType type_{};
  bool was_read_ = false;
};

}  // namespace patchcensus
