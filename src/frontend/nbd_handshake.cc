#include "frontend/nbd_handshake.h"

#include <algorithm>

namespace firn::nbd {
namespace {

constexpr std::string_view kUnknownExportMessage =
    "unknown export name: it belongs to no current attachment on this socket; restart the client "
    "with the URI that `firn volume attach` prints";

class Handshake {
 public:
  Handshake(Stream& stream, StreamReader& reader, const HandshakeOptions& options)
      : stream_(stream), reader_(reader), options_(options) {}

  Task<Result<Session>> negotiate_options() {
    stream_.send(encode_greeting());
    const Result<Buffer> flag_bytes = co_await reader_.read(kClientFlagsBytes);
    FIRN_CO_RETURN_IF_ERROR(flag_bytes);
    const Result<uint32_t> client_flags = decode_client_flags(flag_bytes->get_span());
    FIRN_CO_RETURN_IF_ERROR(client_flags);
    omit_padding_ = (*client_flags & kNoZeroes) != 0;

    for (uint32_t index = 0; index < kOptionCountMax; ++index) {
      const Result<Buffer> data = co_await receive_option();
      FIRN_CO_RETURN_IF_ERROR(data);
      const Result<void> handled = co_await handle_option(data->get_span());
      FIRN_CO_RETURN_IF_ERROR(handled);
      if (finished_) {
        co_return session_;
      }
    }
    co_return make_error(ErrorCode::Busy, "no export selected within {} options", kOptionCountMax);
  }

 private:
  // Sets `option_` and returns its data.
  Task<Result<Buffer>> receive_option() {
    const Result<Buffer> header_bytes = co_await reader_.read(kOptionHeaderBytes);
    FIRN_CO_RETURN_IF_ERROR(header_bytes);
    const Result<OptionHeader> header = decode_option_header(header_bytes->get_span());
    FIRN_CO_RETURN_IF_ERROR(header);
    option_ = header->option;
    if (header->data_size > kOptionDataBytesMax) {
      const auto failure = make_error(ErrorCode::InvalidArgument,
                                      "option data of {} bytes exceeds the limit of {} bytes",
                                      header->data_size, kOptionDataBytesMax);
      if (option_ != Option::ExportName) {
        send_error(OptionReply::ErrorTooBig, failure.error().message);
      }
      co_return failure;
    }
    co_return co_await reader_.read(header->data_size);
  }

  // An error ends the connection.
  Task<Result<void>> handle_option(ByteSpan data) {
    switch (option_) {
      case Option::ExportName:
        co_return co_await handle_export_name(as_string_view(data));
      case Option::Abort:
        send_reply(OptionReply::Ack);
        co_return make_error(ErrorCode::Closed, "the client aborted the handshake");
      case Option::List:
        // The export name is what distinguishes a current client from one that outlived a rollback.
        send_error(data.empty() ? OptionReply::ErrorPolicy : OptionReply::ErrorInvalid,
                   "exports are not listed; use the URI that `firn volume attach` prints");
        break;
      case Option::Info:
      case Option::Go:
        co_await handle_info(data);
        break;
      case Option::StructuredReply:
        handle_structured_reply(data);
        break;
      case Option::ListMetaContext:
      case Option::SetMetaContext:
        handle_meta_context(data);
        break;
      default:
        send_error(OptionReply::ErrorUnsupported,
                   fmt::format("unsupported option {}", std::to_underlying(option_)));
    }
    co_return Result<void>();
  }

  // This option has no error reply.
  Task<Result<void>> handle_export_name(std::string_view export_name) {
    if (!is_known_export(export_name)) {
      co_return make_error(ErrorCode::NotFound, "{}", kUnknownExportMessage);
    }
    const Result<void> admitted = co_await options_.admit_connection();
    FIRN_CO_RETURN_IF_ERROR(admitted);
    session_.info = get_export_info();
    stream_.send(encode_export_name_reply(session_.info, omit_padding_));
    finished_ = true;
    co_return admitted;
  }

  Task<> handle_info(ByteSpan data) {
    const Result<std::string> export_name = decode_info_request(data);
    if (!export_name) {
      co_return send_error(OptionReply::ErrorInvalid, export_name.error().message);
    }
    if (!is_known_export(*export_name)) {
      co_return send_error(OptionReply::ErrorUnknownExport, kUnknownExportMessage);
    }
    if (option_ == Option::Go) {
      const Result<void> admitted = co_await options_.admit_connection();
      if (!admitted) {
        co_return send_error(OptionReply::ErrorPolicy, admitted.error().message);
      }
      finished_ = true;
    }
    session_.info = get_export_info();
    for (const InfoType type : {InfoType::Export, InfoType::BlockSize}) {
      send_reply(OptionReply::Info, encode_info_reply(type, session_.info).get_span());
    }
    send_reply(OptionReply::Ack);
  }

  void handle_structured_reply(ByteSpan data) {
    if (!data.empty()) {
      send_error(OptionReply::ErrorInvalid, "NBD_OPT_STRUCTURED_REPLY takes no data");
      return;
    }
    session_.structured_replies = true;
    send_reply(OptionReply::Ack);
  }

  void handle_meta_context(ByteSpan data) {
    const bool is_list = option_ == Option::ListMetaContext;
    if (!is_list) {
      // A failed selection also replaces the previous one.
      session_.allocation_context = session_.dirty_bitmap_context = false;
    }
    const Result<MetaContextRequest> request = decode_meta_context_request(data);
    if (!request) {
      send_error(OptionReply::ErrorInvalid, request.error().message);
      return;
    }
    if (!is_list && !session_.structured_replies) {
      send_error(OptionReply::ErrorInvalid, "negotiate structured replies first");
      return;
    }
    if (!is_known_export(request->export_name)) {
      send_error(OptionReply::ErrorUnknownExport, kUnknownExportMessage);
      return;
    }
    const auto offer_context = [&](std::string_view name, uint32_t context_id, bool& is_selected) {
      // A listing also takes a prefix that ends with a colon.
      const auto matches_context = [&](const std::string& query) {
        return query == name || (is_list && query.ends_with(':') && name.starts_with(query));
      };
      if ((is_list && request->queries.empty()) ||
          std::ranges::any_of(request->queries, matches_context)) {
        is_selected |= !is_list;
        send_reply(OptionReply::MetaContext,
                   encode_meta_context_reply(is_list ? 0 : context_id, name).get_span());
      }
    };
    offer_context(kAllocationContextName, kAllocationContextId, session_.allocation_context);
    if (options_.dirty_bitmap != nullptr) {
      offer_context(
          std::string(kDirtyBitmapContextPrefix) + options_.dirty_bitmap->get_bitmap_name(),
          kDirtyBitmapContextId, session_.dirty_bitmap_context);
    }
    send_reply(OptionReply::Ack);
  }

  bool is_known_export(std::string_view name) const {
    return name == options_.export_name || (!name.empty() && name == options_.export_alias);
  }

  ExportInfo get_export_info() const {
    uint16_t flags =
        kHasFlags | kSendFlush | kSendFua | kSendTrim | kSendWriteZeroes | kSendFastZero;
    if (options_.read_only) {
      flags = kHasFlags | kReadOnly | kSendFlush;
    }
    if (session_.structured_replies) {
      flags |= kSendDontFragment;
    }
    if (options_.multiple_connections) {
      flags |= kCanMultiConn;
    }
    return {.size = options_.get_export_size(), .flags = flags};
  }

  void send_reply(OptionReply reply, ByteSpan data = {}) {
    stream_.send(encode_option_reply(option_, reply, data));
  }

  void send_error(OptionReply reply, std::string_view message) {
    send_reply(reply, as_byte_span(message));
  }

  Stream& stream_;
  StreamReader& reader_;
  const HandshakeOptions& options_;
  Option option_{};
  Session session_;
  bool omit_padding_ = false;
  bool finished_ = false;
};

}  // namespace

Task<Result<Session>> negotiate_session(Stream& stream, StreamReader& reader,
                                        const HandshakeOptions& options) {
  Handshake handshake(stream, reader, options);
  co_return co_await handshake.negotiate_options();
}

}  // namespace firn::nbd
