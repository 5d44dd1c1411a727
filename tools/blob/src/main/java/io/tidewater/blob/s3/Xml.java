package io.tidewater.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The little XML that S3 speaks: a document being written, and the texts of one element in a document received. */
final class Xml {
    /** Room for the longest list that S3 accepts: 1,000 keys of 1 KiB, or 10,000 parts. */
    private static final int MOST_BYTES = 4 << 20;

    private final StringWriter text = new StringWriter();
    private final XMLStreamWriter writer;

    private interface Step {
        void run() throws XMLStreamException;
    }

    Xml(String root) {
        try {
            writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
            writer.writeStartDocument("UTF-8", "1.0");
            writer.writeStartElement(root);
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }

    Xml open(String name) {
        return write(() -> writer.writeStartElement(name));
    }

    Xml end() {
        return write(writer::writeEndElement);
    }

    Xml add(String name, Object value) {
        return open(name).write(() -> writer.writeCharacters(value.toString())).end();
    }

    S3Reply reply(int status) {
        write(writer::writeEndDocument).write(writer::flush);
        return S3Reply.of(status, "application/xml", text.toString().getBytes(UTF_8));
    }

    private Xml write(Step step) {
        try {
            step.run();
            return this;
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] receive(InputStream body) throws IOException {
        byte[] document = body.readNBytes(MOST_BYTES + 1);
        if (document.length > MOST_BYTES) {
            throw new S3Error(400, "MaxMessageLengthExceeded", "An XML body may have 4 MiB at most.");
        }
        return document;
    }

    static List<String> texts(byte[] document, String element) {
        var factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> texts = new ArrayList<>();
        try {
            var reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT
                        && reader.getLocalName().equals(element)) {
                    texts.add(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Error(400, "MalformedXML", "The body is not well-formed XML.");
        }
        return texts;
    }
}
