// The Kotlin library against a real server: `Check SERVER`. `scripts/check-bindings` runs it.

import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import uniffi.guildhall.*

class Memory : Store {
    private var state: ByteArray? = null

    @Synchronized override fun read() = state

    @Synchronized
    override fun swap(old: ByteArray?, new: ByteArray) = old.contentEquals(state).also { if (it) state = new }
}

/** Reads and confirms events until they have brought so many texts. */
suspend fun Session.texts(count: Int): List<String> {
    val texts = mutableListOf<String>()
    while (texts.size < count) {
        val event = checkNotNull(next())
        if (event is Event.Commits) texts += event.commits.mapNotNull { (it.content as? Content.Text)?.text }
        confirm()
    }
    return texts
}

suspend fun Group.post(text: String) {
    outbox().addText(text, id(), text)
    check(outbox().landed(text).status is ItemStatus.Sent)
}

suspend fun story(server: String) {
    val chat = View(Tail.MESSAGES)
    val hall = Client(Keys.generate(), "Olga").found(server, "Hall", History.FULL, Storage.custom(Memory()))
    hall.post("before 🏮")
    val (keys, storage) = Keys.generate() to Storage.custom(Memory())
    val session = Client(keys, "Ada").join(hall.invite(), storage, chat)
    check(session.texts(1) == listOf("before 🏮"))
    check(withTimeoutOrNull(100) { session.texts(1) } == null)
    session.group().post("live")
    check(session.texts(1) == listOf("live"))
    session.group().persist()
    session.stop()

    hall.post("while away")
    val group = checkNotNull(Client(Keys.fromText(keys.toText()), "Ada").load(storage))
    check(group.resume(chat).texts(1) == listOf("while away"))
    val page = group.page(group.id(), group.streams().single().readable, 2u, backwards = true)
    check(page.commits.map { it.content } == listOf(Content.Text("live"), Content.Text("while away")))
    check(hall.member(hall.id(), keys.user()) == Member("Ada", Role.MEMBER))
    hall.timeOut(keys.user(), 600u)
    check(group.timeouts().single().until == hall.timeoutOf(keys.user()))
    hall.allowPreview(true)
    val guest = Keys.generate()
    val pass = passFor(hall.lastingInvite(), guest.user(), (System.currentTimeMillis() / 1000 + 600).toUInt())
    check(Client(guest, "Ben").preview(pass) == Preview("Hall", "", 2u))
    Client(guest, "Ben").join(pass, Storage.custom(Memory()), chat).stop()
    check(runCatching { group.accept("nonsense") }.exceptionOrNull() is GuildhallException.Invalid)
    check(runCatching { hall.leave(hall.id()) }.exceptionOrNull() is GuildhallException.Refused)
}

fun main(words: Array<String>) {
    runBlocking { withTimeout(600_000) { story(words.single()) } }
    println("Kotlin: 1 passed, 0 failed")
}
