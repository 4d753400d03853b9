// Binary encoding for disk formats and RPC messages.
//
// Fields follow each other without padding. Integers, doubles and enumerations are little-endian at
// their own width; a bool is one byte. A string, Buffer or vector is a 32-bit count and then its
// elements. An optional is a bool and then, if true, its value. A struct lists its fields with
// FIRN_FIELDS. An enumeration starts at 0 and has an overload of get_last_enumerator.
//
// A message gains fields between releases through FIRN_ADDED_FIELDS. They follow the other fields
// as a 32-bit size and their encodings. A receiver skips those that it does not know, and keeps the
// default values of those that the sender did not know. A disk format has added fields only
// where their defaults are safe, because an earlier release drops them.
#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

// The accessors are templates, so that only a file that calls one instantiates its tuple. Otherwise
// the tuples of all messages take half of the time that parsing the headers takes.
#define FIRN_FIELD_ACCESSORS(name, ...)      \
  template <typename Tie = ::firn::FieldTie> \
  auto name() {                              \
    return Tie::tie_fields(__VA_ARGS__);     \
  }                                          \
  template <typename Tie = ::firn::FieldTie> \
  auto name() const {                        \
    return Tie::tie_fields(__VA_ARGS__);     \
  }

#define FIRN_FIELDS(...) FIRN_FIELD_ACCESSORS(get_fields, __VA_ARGS__)

// Append only. A struct that is nested in another needs this macro, even if empty, from its first
// release on. A request or reply may acquire it later.
#define FIRN_ADDED_FIELDS(...) FIRN_FIELD_ACCESSORS(get_added_fields, __VA_ARGS__)

namespace firn {

static_assert(std::endian::native == std::endian::little);

struct FieldTie {
  template <typename... Fields>
  static std::tuple<Fields&...> tie_fields(Fields&... fields) {
    return {fields...};
  }
};

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;

template <typename T>
concept Extensible = requires(T value) { value.get_added_fields(); };

// Writes to `output`, or only counts bytes if `output` is null.
class Encoder {
 public:
  explicit Encoder(uint8_t* output) : output_(output) {}
  size_t get_size() const { return size_; }

  template <typename T>
  void encode_field(const T& value) {
    if constexpr (Scalar<T>) {
      append_bytes(&value, sizeof(value));
    } else if constexpr (requires { value.get_fields(); }) {
      encode_fields(value.get_fields());
      if constexpr (Extensible<T>) {
        Encoder counter(nullptr);
        counter.encode_fields(value.get_added_fields());
        encode_field(static_cast<uint32_t>(counter.get_size()));
        encode_fields(value.get_added_fields());
      }
    } else if constexpr (requires { value.has_value(); }) {
      encode_field(value.has_value());
      if (value) {
        encode_field(*value);
      }
    } else {
      encode_field(static_cast<uint32_t>(value.size()));
      if constexpr (Scalar<std::remove_cvref_t<decltype(*value.data())>>) {
        append_bytes(value.data(), value.size() * sizeof(*value.data()));
      } else {
        for (const auto& element : value) {
          encode_field(element);
        }
      }
    }
  }

 private:
  template <typename Tuple>
  void encode_fields(const Tuple& tuple) {
    std::apply([&](const auto&... fields) { (encode_field(fields), ...); }, tuple);
  }

  void append_bytes(const void* bytes, size_t size) {
    if (output_ != nullptr && size != 0) {
      std::memcpy(output_ + size_, bytes, size);
    }
    size_ += size;
  }

  uint8_t* output_;
  size_t size_ = 0;
};

// Accepts arbitrary input. Allocates memory at most in proportion to the input size.
class Decoder {
 public:
  explicit Decoder(ByteSpan input) : input_(input) {}
  bool has_failed() const { return failed_; }
  size_t get_remaining_size() const { return input_.size(); }

  template <typename T>
  void decode_field(T& value, bool is_outermost = false) {
    if constexpr (std::is_same_v<T, bool>) {
      const auto byte = decode_scalar<uint8_t>();
      failed_ |= byte > 1;
      value = byte == 1;
    } else if constexpr (std::is_enum_v<T>) {
      const auto number = decode_scalar<std::underlying_type_t<T>>();
      failed_ |= number > std::to_underlying(get_last_enumerator(T{}));
      value = failed_ ? T{} : static_cast<T>(number);
    } else if constexpr (Scalar<T>) {
      value = decode_scalar<T>();
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([this](auto&... fields) { (decode_field(fields), ...); }, value.get_fields());
      if constexpr (Extensible<T>) {
        if (!is_outermost || !input_.empty()) {
          decode_added_fields(value);
        }
      }
    } else if constexpr (requires { value.has_value(); }) {
      bool present = false;
      decode_field(present);
      if (present) {
        decode_field(value.emplace());
      }
    } else if constexpr (std::is_same_v<T, Buffer>) {
      value = Buffer::copy_from(consume_bytes(decode_scalar<uint32_t>()));
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = as_string_view(consume_bytes(decode_scalar<uint32_t>()));
    } else {
      const auto count = decode_scalar<uint32_t>();
      for (uint32_t index = 0; index < count && !failed_; ++index) {
        decode_field(value.emplace_back());
      }
    }
  }

 private:
  template <typename T>
  void decode_added_fields(T& value) {
    Decoder added(consume_bytes(decode_scalar<uint32_t>()));
    std::apply(
        [&](auto&... fields) {
          ((added.input_.empty() ? void() : added.decode_field(fields)), ...);
        },
        value.get_added_fields());
    failed_ |= added.failed_;
  }

  ByteSpan consume_bytes(size_t size) {
    if (size > input_.size()) {
      failed_ = true;
      return {};
    }
    const ByteSpan bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  template <typename T>
  T decode_scalar() {
    T value{};
    if (const ByteSpan bytes = consume_bytes(sizeof(T)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(T));
    }
    return value;
  }

  ByteSpan input_;
  bool failed_ = false;
};

template <typename T>
size_t get_encoded_size(const T& value) {
  Encoder encoder(nullptr);
  encoder.encode_field(value);
  return encoder.get_size();
}

// `output` must hold get_encoded_size(value) bytes.
template <typename T>
void encode_into(const T& value, uint8_t* output) {
  Encoder(output).encode_field(value);
}

template <typename T>
Buffer encode_value(const T& value) {
  Buffer buffer = Buffer::allocate(get_encoded_size(value));
  encode_into(value, buffer.data());
  return buffer;
}

// Ignores bytes after the value, so that a later release can give a message added fields.
template <typename T>
Result<T> decode_value(ByteSpan input) {
  Decoder decoder(input);
  T value{};
  decoder.decode_field(value, /*is_outermost=*/true);
  if (decoder.has_failed()) {
    return make_error(ErrorCode::Corrupt, "truncated or invalid encoding: size={}", input.size());
  }
  return value;
}

}  // namespace firn
