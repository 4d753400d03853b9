#include "rpc/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <deque>

#include "base/saturating.h"
#include "rpc/ocb_records.h"
#include "runtime/job_receiver.h"

namespace firn {
namespace {

constexpr size_t kRecordBytesMax = SSL3_RT_MAX_PLAIN_LENGTH;
// Covers the headers and tags of the records of one batch.
constexpr size_t kBatchOverheadBytes = 512;
constexpr size_t kBatchBytesMax = 256 * kKiB;
// Bounds the ciphertext that is held in addition to the caller's buffers.
constexpr size_t kQueuedCiphertextBytesMax = 512 * kKiB;
constexpr size_t kReceiveBufferBytes = 128 * kKiB;
constexpr std::string_view kKeyIdentity = "firn";
// An ALPN list of one protocol, after its length.
constexpr std::string_view kOcbProtocolList = "\010firn-ocb";
constexpr std::string_view kClientSecretLabel = "EXPERIMENTAL firn-ocb client";
constexpr std::string_view kServerSecretLabel = "EXPERIMENTAL firn-ocb server";

int select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned int offered_size, void* /*argument*/) {
  if (!static_cast<const TlsOptions*>(SSL_get_app_data(ssl))->offers_ocb_records ||
      !as_string_view({offered, offered_size}).starts_with(kOcbProtocolList)) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *selected = offered + 1;
  *selected_size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

SSL_CTX* get_context() {
  static SSL_CTX* const context = [] {
    SSL_CTX* created = SSL_CTX_new(TLS_method());
    FIRN_CHECK(created != nullptr && SSL_CTX_set_min_proto_version(created, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(created, "TLS_AES_128_GCM_SHA256") == 1 &&
               SSL_CTX_set1_groups_list(created, "X25519") == 1);
    SSL_CTX_set_alpn_select_cb(created, select_protocol, nullptr);
    SSL_CTX_set_num_tickets(created, 0);
    SSL_CTX_set_session_cache_mode(created, SSL_SESS_CACHE_OFF);
    return created;
  }();
  return context;
}

class OpensslStream final : public TlsStream {
 public:
  OpensslStream(std::unique_ptr<Stream> base, TlsOptions options)
      : base_(std::move(base)), options_(std::move(options)) {
    BIO* const bio = BIO_new(get_bio_method());
    FIRN_CHECK(ssl_ != nullptr && bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
    SSL_set_psk_use_session_callback(ssl_.get(), offer_key);
    SSL_set_psk_find_session_callback(ssl_.get(), find_key);
    SSL_set_app_data(ssl_.get(), &options_);
    if (options_.role == TlsRole::Client) {
      FIRN_CHECK(!options_.offers_ocb_records ||
                 SSL_set_alpn_protos(ssl_.get(), as_byte_span(kOcbProtocolList).data(),
                                     kOcbProtocolList.size()) == 0);
      // No authority is trusted, so a server that offers a certificate instead of the key fails.
      SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
      SSL_set_connect_state(ssl_.get());
    } else {
      SSL_set_accept_state(ssl_.get());
    }
    tasks_.spawn(encrypt_queued_bytes());
  }

  Task<Result<void>> run_handshake() override {
    while (true) {
      ERR_clear_error();
      const int result = SSL_do_handshake(ssl_.get());
      flush_ciphertext();
      if (result == 1) {
        start_selected_records();
        co_return Result<void>{};
      }
      const Result<void> received = co_await receive_ciphertext(result);
      FIRN_CO_RETURN_IF_ERROR(received);
    }
  }

  Task<Result<size_t>> receive(Buffer destination) override {
    return receive_batch(std::move(destination), 0);
  }

  Task<Result<size_t>> receive_batch(Buffer destination, size_t pending_size) override {
    return decrypter_ ? receive_ocb_records(std::move(destination), pending_size)
                      : receive_tls_records(std::move(destination));
  }

  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) override {
    FIRN_CHECK(encoder == nullptr);
    if (failure_) {
      return;
    }
    if (encrypter_) {
      base_->send_encoded(std::move(bytes), encrypter_);
    } else if (!bytes.empty()) {
      plaintext_bytes_ += bytes.size();
      plaintext_.push_back(std::move(bytes));
      plaintext_added_.notify_all();
    }
  }

  size_t get_queued_bytes() const override { return plaintext_bytes_ + base_->get_queued_bytes(); }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (plaintext_bytes_ != 0 && get_queued_bytes() > queued_bytes_max) {
      co_await plaintext_removed_.wait();
    }
    if (failure_) {
      co_return std::unexpected(*failure_);
    }
    co_return co_await base_->wait_until_sent(queued_bytes_max);
  }

 private:
  static OpensslStream& get_stream(BIO* bio) {
    return *static_cast<OpensslStream*>(BIO_get_data(bio));
  }

  // A memory BIO would copy every byte once more in each direction.
  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "firn stream");
      BIO_meth_set_read_ex(created, read_ciphertext);
      BIO_meth_set_write_ex(created, write_ciphertext);
      // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return created;
    }();
    return method;
  }

  static int read_ciphertext(BIO* bio, char* destination, size_t size, size_t* read_size) {
    ByteSpan& input = get_stream(bio).input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    *read_size = std::min(size, input.size());
    copy_bytes(input.first(*read_size), reinterpret_cast<uint8_t*>(destination));
    input = input.subspan(*read_size);
    return 1;
  }

  static int write_ciphertext(BIO* bio, const char* source, size_t size, size_t* written_size) {
    OpensslStream& stream = get_stream(bio);
    if (stream.output_.size() - stream.output_size_ < size) {
      stream.flush_ciphertext();
      stream.output_ = Buffer::allocate(size);
    }
    copy_bytes(as_byte_span({source, size}), stream.output_.data() + stream.output_size_);
    stream.output_size_ += size;
    *written_size = size;
    return 1;
  }

  static SSL_SESSION* create_session(SSL* ssl) {
    const Buffer& key = get_stream(SSL_get_rbio(ssl)).options_.shared_key;
    SSL_SESSION* const session = SSL_SESSION_new();
    FIRN_CHECK(session != nullptr &&
               SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, sk_SSL_CIPHER_value(SSL_get_ciphers(ssl), 0)) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
    return session;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                       size_t* identity_size, SSL_SESSION** session) {
    *identity = as_byte_span(kKeyIdentity).data();
    *identity_size = kKeyIdentity.size();
    *session = create_session(ssl);
    return 1;
  }

  static int find_key(SSL* ssl, const unsigned char* /*identity*/, size_t /*identity_size*/,
                      SSL_SESSION** session) {
    *session = create_session(ssl);
    return 1;
  }

  static Error get_openssl_error() {
    const char* const reason = ERR_reason_error_string(ERR_get_error());
    return {ErrorCode::Corrupt,
            fmt::format("TLS failed: {}", reason != nullptr ? reason : "closed by the peer")};
  }

  OcbSecret export_secret(std::string_view label) {
    OcbSecret secret{};
    FIRN_CHECK(SSL_export_keying_material(ssl_.get(), secret.data(), secret.size(), label.data(),
                                          label.size(), nullptr, 0, 0) == 1);
    return secret;
  }

  // OpenSSL does not read ahead, so `input_` starts after the last message of the handshake.
  void start_selected_records() {
    const unsigned char* protocol = nullptr;
    unsigned int protocol_size = 0;
    SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
    if (as_string_view({protocol, protocol_size}) != kOcbProtocolList.substr(1)) {
      return;
    }
    const bool is_client = options_.role == TlsRole::Client;
    encrypter_ = std::make_shared<OcbEncrypter>(
        export_secret(is_client ? kClientSecretLabel : kServerSecretLabel),
        options_.records_per_key_max);
    decrypter_ = std::make_shared<OcbDecrypter>(
        export_secret(is_client ? kServerSecretLabel : kClientSecretLabel),
        Buffer::allocate(kReceiveBufferBytes));
    copy_bytes(input_, decrypter_->reserve_input().data());
    decrypter_->commit_input(std::exchange(input_, {}).size());
    receive_buffer_ = {};
    ssl_.reset();
  }

  Task<Result<size_t>> receive_ocb_records(Buffer destination, size_t pending_size) {
    while (!failure_) {
      // The pending bytes start with those of an incomplete record.
      const size_t missing_size = subtract_saturating(pending_size, kOcbRecordBytesMax);
      Result<size_t> size = decrypter_->decrypt_records(destination.get_span());
      if (size && *size == 0 && job_receiver_ != nullptr &&
          job_receiver_->should_receive_in_job(missing_size)) {
        size = co_await receive_records_in_job(destination, missing_size);
      }
      if (!size) {
        record_failure(size.error());
        break;
      }
      if (*size != 0) {
        co_return size;
      }
      const Result<size_t> received_size =
          co_await base_->receive_batch(decrypter_->reserve_input(), missing_size);
      FIRN_CO_RETURN_IF_ERROR(received_size);
      decrypter_->commit_input(*received_size);
    }
    co_return std::unexpected(*failure_);
  }

  // Returns 0 if no record has arrived.
  Task<Result<size_t>> receive_records_in_job(Buffer destination, size_t missing_size) {
    const auto size = std::make_shared<Result<size_t>>(0);
    Task<> receiving = job_receiver_->receive_in_job(
        missing_size,
        [decrypter = decrypter_, destination, size](const JobReceiver::Reader& reader) {
          *size = decrypter->read_records(reader, destination.get_span());
        });
    co_await receiving;
    co_return std::move(*size);
  }

  Task<Result<size_t>> receive_tls_records(Buffer destination) {
    while (!failure_) {
      ERR_clear_error();
      size_t total_size = 0;
      size_t size = 0;
      while (total_size < destination.size() &&
             SSL_read_ex(ssl_.get(), destination.data() + total_size,
                         destination.size() - total_size, &size) == 1) {
        total_size += size;
      }
      if (total_size != 0 && ERR_peek_error() == 0) {
        co_return total_size;
      }
      const Result<void> received = co_await receive_ciphertext(0);
      FIRN_CO_RETURN_IF_ERROR(received);
    }
    co_return std::unexpected(*failure_);
  }

  // Follows an OpenSSL call that returned `result` and did not complete.
  Task<Result<void>> receive_ciphertext(int result) {
    if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
      record_failure(get_openssl_error());
      co_return std::unexpected(*failure_);
    }
    const Result<size_t> size = co_await base_->receive(receive_buffer_);
    FIRN_CO_RETURN_IF_ERROR(size);
    input_ = receive_buffer_.get_span().first(*size);
    co_return Result<void>{};
  }

  void flush_ciphertext() {
    if (output_size_ != 0) {
      base_->send(output_.slice(0, std::exchange(output_size_, 0)));
    }
    output_ = {};
  }

  void record_failure(const Error& error) {
    failure_ = failure_.value_or(error);
    plaintext_.clear();
    plaintext_bytes_ = 0;
    plaintext_removed_.notify_all();
  }

  // Runs after the task that queued the bytes has suspended, so that small messages share records.
  Task<> encrypt_queued_bytes() {
    while (!failure_) {
      if (plaintext_.empty()) {
        co_await plaintext_added_.wait();
        continue;
      }
      const Result<void> sent = co_await base_->wait_until_sent(kQueuedCiphertextBytesMax);
      if (!sent) {
        record_failure(sent.error());
        break;
      }
      encrypt_batch();
      plaintext_removed_.notify_all();
    }
  }

  void encrypt_batch() {
    size_t remaining_size = std::min(plaintext_bytes_, kBatchBytesMax);
    flush_ciphertext();
    output_ = Buffer::allocate(remaining_size + kBatchOverheadBytes);
    while (remaining_size != 0 && !failure_) {
      const size_t size = std::min(remaining_size, kRecordBytesMax);
      remaining_size -= size;
      write_tls_record(take_plaintext(size));
    }
    flush_ciphertext();
  }

  void write_tls_record(const BufferChain& pieces) {
    const Buffer record = pieces.size() == 1 ? pieces.front() : concatenate_buffers(pieces);
    size_t written_size = 0;
    ERR_clear_error();
    if ((++record_count_ % options_.records_per_key_max == 0 &&
         SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) ||
        SSL_write_ex(ssl_.get(), record.data(), record.size(), &written_size) != 1) {
      record_failure(get_openssl_error());
    }
  }

  BufferChain take_plaintext(size_t size) {
    plaintext_bytes_ -= size;
    BufferChain pieces;
    while (size != 0) {
      Buffer& first = plaintext_.front();
      pieces.push_back(first.slice(0, std::min(size, first.size())));
      size -= pieces.back().size();
      first = first.slice(pieces.back().size());
      if (first.empty()) {
        plaintext_.pop_front();
      }
    }
    return pieces;
  }

  std::unique_ptr<Stream> base_;
  JobReceiver* job_receiver_ = dynamic_cast<JobReceiver*>(base_.get());  // May be null.
  TlsOptions options_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{SSL_new(get_context()), SSL_free};
  // Both are set, and `ssl_` is null, after a handshake that has selected OCB records.
  std::shared_ptr<SendEncoder> encrypter_;
  std::shared_ptr<OcbDecrypter> decrypter_;  // A job may have the only reference.
  std::optional<Error> failure_;

  Buffer receive_buffer_ = Buffer::allocate(kReceiveBufferBytes);
  ByteSpan input_;  // The part of `receive_buffer_` that OpenSSL has not read.

  // The remaining members serve only the records of TLS.
  std::deque<Buffer> plaintext_;
  size_t plaintext_bytes_ = 0;
  uint64_t record_count_ = 0;
  Buffer output_;  // Its first `output_size_` bytes are ciphertext that `base_` does not have yet.
  size_t output_size_ = 0;
  Condition plaintext_added_;
  Condition plaintext_removed_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<TlsStream> TlsStream::create(std::unique_ptr<Stream> base, TlsOptions options) {
  return std::make_unique<OpensslStream>(std::move(base), std::move(options));
}

}  // namespace firn
